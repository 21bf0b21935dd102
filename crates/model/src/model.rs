//! What a pool serves: a language model, or the stand-in.

use std::{io::Write, path::Path, sync::Arc, time::Duration};

use crate::{
    Class, Element, ExactStage, Language, Matrix, ModelError, STAGES_DEFAULT, Weights,
    language::{Compute, Layers, Manifest, replace},
    stand_in,
};

/// The bytes of weights by which such a core multiplies a row, with a prompt's other rows.
const SLOW_BYTES_PER_NS: u64 = 20;

/// A model with all its stages, which count from 0. Cheap to clone.
#[derive(Clone)]
pub struct Model {
    id: [u8; 32],
    language: Option<Arc<Language>>,
    /// Empty for a language model.
    stand_in: Arc<[Weights]>,
    /// Those that its pool served before.
    former: Arc<[Model]>,
}

impl Model {
    /// [`Self::generate_stages`] with [`STAGES_DEFAULT`] stages.
    pub fn generate(seed: u64, width: usize) -> Self {
        Self::generate_stages(seed, width, STAGES_DEFAULT)
    }

    /// A stand-in with random weights.
    pub fn generate_stages(seed: u64, width: usize, stages: usize) -> Self {
        Self::of_stand_in(stand_in::generate(seed, width, stages))
    }

    fn of_stand_in((id, stages): (blake3::Hash, Vec<Weights>)) -> Self {
        Self { id: id.into(), language: None, stand_in: stages.into(), former: [].into() }
    }

    /// Opens a language model's folder or manifest, or the stand-in's file.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, ModelError> {
        let path = path.as_ref();
        if path.is_dir() || path.ends_with(Manifest::FILE) {
            let folder = if path.is_dir() { path.into() } else { path.with_file_name("") };
            return Ok(Language::open(&folder)?.into());
        }
        stand_in::open(path).map(Self::of_stand_in)
    }

    /// Sees that every class holds the stand-in's weights. This reads all of them, so it is done
    /// once, when a pool takes the model on.
    pub fn check_weights(&self) -> Result<(), ModelError> {
        stand_in::check(&self.stand_in)
    }

    /// The stand-in's file.
    pub fn to_file(&self) -> Result<Vec<u8>, ModelError> {
        Ok(stand_in::to_file(&self.stand_in)?)
    }

    /// Writes that file, or a language model's folder.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ModelError> {
        if let Some(language) = self.language() {
            return language.save(path.as_ref());
        }
        let file = self.to_file()?;
        Ok(replace(path.as_ref(), |to| to.write_all(&file))?)
    }

    /// The language model, unless this is the stand-in.
    pub fn language(&self) -> Option<&Language> {
        self.language.as_deref()
    }

    /// Whether its `exact` is the integer arithmetic.
    pub fn is_converted(&self) -> bool {
        self.language().is_some_and(|it| it.manifest().weights.is_some())
    }

    /// How the reference's rows are sent, hashed and kept.
    pub fn exact_element(&self) -> Element {
        if self.is_converted() { Element::Int8 } else { Element::F32 }
    }

    /// See [`Language::compute_on`]. Nothing changes for a model that was not converted.
    pub fn compute_on(&self, compute: Compute) {
        self.language().inspect(|it| it.compute_on(compute));
    }

    /// The coarse classes that its volunteers may have.
    pub fn classes(&self) -> &'static [Class] {
        match self.language() {
            Some(language) if language.manifest().is_exact_only => &[],
            Some(_) => &Class::LANGUAGE,
            None => &Class::ALL,
        }
    }

    /// Whether a hop of it may be in `class`.
    pub fn has_class(&self, class: Class) -> bool {
        class == Class::Exact || self.classes().contains(&class)
    }

    /// Whether the stage at `position` may be served in `class`, which must hold its usual values.
    pub fn admits(&self, position: usize, class: Class) -> bool {
        let calibration = self.language().map(|it| &it.manifest().calibration[position]);
        self.has_class(class) && calibration.is_none_or(|it| !class.may_overflow(it.peak))
    }

    /// The hash of all weights, or [`Manifest::id`].
    pub fn id(&self) -> [u8; 32] {
        self.id
    }

    /// The same, knowing of the models that its pool served before, so that hits on them can still be tested.
    pub fn with_former(self, former: impl IntoIterator<Item = Self>) -> Self {
        Self { former: former.into_iter().collect(), ..self }
    }

    /// The former model with this `id`, or else this one.
    pub fn or_former(&self, id: [u8; 32]) -> &Self {
        self.former.iter().find(|it| it.id == id && id != self.id).unwrap_or(self)
    }

    /// The number of values in a row.
    pub fn width(&self) -> usize {
        self.language().map_or_else(|| self.stand_in[0].width(), |it| it.manifest().width)
    }

    /// What a row may take to pass all stages, on volunteers with one slow core each. It is what timeouts
    /// begin with, since a prompt takes a large model minutes, and no timeout can learn from that.
    pub fn slow_row_time(&self) -> Duration {
        let stages = self.language().into_iter().flat_map(|it| &it.manifest().stages);
        Duration::from_nanos(stages.map(|it| it.bytes).sum::<u64>() / SLOW_BYTES_PER_NS)
    }

    /// How many stages it has.
    pub fn stages(&self) -> usize {
        self.language().map_or(self.stand_in.len(), |it| it.manifest().stages.len())
    }

    /// The layers of the stage at `position`, for the `f32` reference and the coarse classes. Panics past the last.
    pub fn layers(&self, position: usize) -> Result<&Arc<Layers>, ModelError> {
        self.language()
            .map_or_else(|| Ok(self.weights(position).layers()), |it| it.layers(position))
    }

    /// That stage in the class `exact`. It is loaded at the first call.
    pub fn exact(&self, position: usize) -> Result<ExactStage, ModelError> {
        let stand_in = || Ok(ExactStage::Floats(self.weights(position).layers().clone()));
        self.language().map_or_else(stand_in, |it| it.exact(position))
    }

    /// That stage's exact output for a whole session. Panics unless it has [`Self::exact`].
    pub fn reference(&self, position: usize, x: &Matrix) -> Matrix {
        self.exact(position).expect("a stage's file").reference(x)
    }

    /// The stand-in's weights at `position`.
    pub fn weights(&self, position: usize) -> &Weights {
        &self.stand_in[position]
    }
}

impl From<Language> for Model {
    fn from(language: Language) -> Self {
        Self {
            id: language.manifest().id(),
            language: Some(language.into()),
            stand_in: [].into(),
            former: [].into(),
        }
    }
}

impl std::fmt::Debug for Model {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Model({}, width {})", blake3::Hash::from(self.id), self.width())
    }
}
