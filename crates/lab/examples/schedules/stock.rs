//! Two pipelines of volunteers, and what a real auditor found in hops that they really signed.

use std::sync::LazyLock;

use hearthmesh_judge::{Reader, probe_input};
use hearthmesh_lab::{
    attack::{Tamperer, Target},
    scenario::Attack,
};
use hearthmesh_model::{Arithmetic, Class, Model, STAGES_DEFAULT, Tensor};
use hearthmesh_protocol::{
    Address, Digest, Enrolment, Hop, Identity, Outcome, PoolSecret, Probed, RequestId, Stage, Terms,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const VOLUNTEERS: usize = 2 * STAGES_DEFAULT;
pub const SECRET: PoolSecret = PoolSecret([7; 32]);
const WIDTH: usize = 256;
const CLASS: Class = Class::Bf16;
/// Hops of each kind, for each volunteer.
const HOPS: usize = 512;

pub static MODEL: LazyLock<Model> = LazyLock::new(|| Model::generate(1, WIDTH));
/// In the order of their ids.
pub static STOCK: LazyLock<Vec<Volunteer>> =
    LazyLock::new(|| (0..VOLUNTEERS).map(Volunteer::new).collect());

/// All that one volunteer may be found to have done.
pub struct Volunteer {
    pub enrolment: Enrolment,
    pub honest: Vec<Outcome>,
    /// Just beyond the bound.
    pub hits: Vec<Outcome>,
    /// Inside it, and all one way. Only the first stage has these, and answers to probes.
    pub pushes: Vec<Outcome>,
    pub honest_probes: Vec<Probed>,
    pub pushed_probes: Vec<Probed>,
}

impl Volunteer {
    fn new(id: usize) -> Self {
        let (position, mut rng) = (id % STAGES_DEFAULT, ChaCha8Rng::seed_from_u64(id as u64));
        let stage = Stage::at(position).expect("a remainder");
        let (identity, arithmetic) =
            (Identity::from_seed(rng.random()), Arithmetic::draw(CLASS, &mut rng));
        let block = MODEL.block(position);
        let (reader, is_first) = (Reader::new(&SECRET, &MODEL), stage == Stage::FIRST);
        let mut tamperer = Tamperer::new(&MODEL, position, arithmetic, rng.random());
        let mut hop = |attack: Option<(Attack, f32)>| {
            let request = RequestId(rng.random());
            let x = probe_input(request, WIDTH);
            let honest = block.run(&x, &arithmetic);
            let target = Target { request, x: &x, honest: &honest, victim: None };
            let altered = attack.map(|(attack, strength)| tamperer.alter(attack, strength, target));
            let (input, output) = (Tensor::pack(&x), Tensor::pack(&altered.unwrap_or(honest)));
            let hop = Hop {
                request,
                model: MODEL.id(),
                stage,
                volunteer: identity.public_key(),
                class: CLASS,
                rows: 1,
                width: WIDTH as u32,
                input: Digest::of(&input),
                output: Digest::of(&output),
            };
            let signed = (&hop, hop.sign(&identity).signature);
            let (outcome, _) =
                reader.examine(&*block, signed, (&input, &output), None).expect("just signed");
            let probed = is_first.then(|| Reader::read_probe(&*block, signed, (&input, &output)));
            (outcome, probed.map(|it| it.expect("just signed")))
        };
        let mut hops = |count, attack| {
            let (outcomes, probes): (Vec<_>, Vec<_>) = (0..count).map(|_| hop(attack)).unzip();
            (outcomes, probes.into_iter().flatten().collect())
        };
        let (honest, honest_probes) = hops(HOPS, None);
        let (pushes, pushed_probes) =
            hops(if is_first { HOPS } else { 0 }, Some((Attack::Steer, 0.5)));
        Self {
            honest,
            hits: hops(HOPS / 16, Some((Attack::Noise, 1.05))).0,
            pushes,
            honest_probes,
            pushed_probes,
            enrolment: Enrolment {
                terms: Terms {
                    serial: id as u64,
                    stage,
                    index: Some((id / STAGES_DEFAULT) as u32),
                },
                key: identity.public_key(),
                class: CLASS,
                address: Address::Tcp(String::new()),
            },
        }
    }
}
