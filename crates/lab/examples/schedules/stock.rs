//! Two pipelines of volunteers, and what a real auditor found in hops that they really signed.

use std::sync::LazyLock;

use hearthmesh_judge::Reader;
use hearthmesh_lab::{
    attack::{Tamperer, Target},
    inputs::Inputs,
    scenario::{Attack, InputKind},
};
use hearthmesh_model::{Arithmetic, Class, Model, STAGES_DEFAULT, Tensor};
use hearthmesh_protocol::{
    Address, Digest, Enrolment, Hop, Identity, Outcome, PoolSecret, RequestId, Stage, Terms,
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
    /// Inside it, and all one way. Only the first stage has these.
    pub pushes: Vec<Outcome>,
    /// The same pushes, where it was asked for `exact`.
    pub exact_hits: Vec<Outcome>,
}

impl Volunteer {
    fn new(id: usize) -> Self {
        let (position, mut rng) = (id % STAGES_DEFAULT, ChaCha8Rng::seed_from_u64(id as u64));
        let stage = Stage::at(position).expect("a remainder");
        let (identity, arithmetic) =
            (Identity::from_seed(rng.random()), Arithmetic::draw(CLASS, &mut rng));
        let (block, inputs) = (MODEL.block(position), Inputs::new(&MODEL));
        let (reader, is_first) = (Reader::new(&SECRET, &MODEL), stage == Stage::FIRST);
        let mut tamperer = Tamperer::new(&MODEL, position, arithmetic, rng.random());
        let mut hop = |attack: Option<(Attack, f32)>, class| {
            let request = RequestId(rng.random());
            let x = inputs.make(InputKind::Normal, 1, rng.random());
            let honest = block.run(&x, &arithmetic);
            let target = Target { request, x: &x, honest: &honest, victim: None };
            let altered = attack.map(|(attack, strength)| tamperer.alter(attack, strength, target));
            let (input, output) = (Tensor::pack(&x), Tensor::pack(&altered.unwrap_or(honest)));
            let hop = Hop {
                request,
                model: MODEL.id(),
                stage,
                volunteer: identity.public_key(),
                class,
                rows: 1,
                width: WIDTH as u32,
                input: Digest::of(&input),
                output: Digest::of(&output),
            };
            let signed = (&hop, hop.sign(&identity).signature);
            let (outcome, _) =
                reader.examine(&*block, signed, (&input, &output), None).expect("just signed");
            outcome
        };
        let mut hops = |count, attack, class| (0..count).map(|_| hop(attack, class)).collect();
        let (pushes, push) = (if is_first { HOPS } else { 0 }, Some((Attack::Steer, 0.5)));
        Self {
            honest: hops(HOPS, None, CLASS),
            hits: hops(HOPS / 16, Some((Attack::Noise, 1.05)), CLASS),
            pushes: hops(pushes, push, CLASS),
            exact_hits: hops(pushes / 16, push, Class::Exact),
            enrolment: Enrolment {
                terms: Terms {
                    serial: id as u64,
                    stage,
                    index: Some((id / STAGES_DEFAULT) as u32),
                    formerly: None,
                },
                key: identity.public_key(),
                class: CLASS,
                address: Address::Tcp(String::new()),
            },
        }
    }
}
