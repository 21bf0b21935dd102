//! One pass of a batch through some layers, as a ggml graph.
//!
//! The rows of all sessions go through each weight matrix together. Attention is done for each
//! session alone, so its cost does not grow with the others' length and nothing passes between them.

use std::{collections::HashMap, f32::consts::FRAC_2_PI, ops::Range};

use hearthmesh_audit::Shadow;
use hearthmesh_ggml::{Device, Error, Graph, Node};
use hearthmesh_model::language::{Activation, Architecture, Chain, Operator, Pairing};

use super::{
    cache::{Cache, TILE_ROWS},
    weights::Layer,
};

/// Upper limits on the nodes that one layer adds to a graph.
const NODES_PER_LAYER: usize = 256;
const NODES_PER_PIECE: usize = 48;

/// Consecutive rows of one session.
pub struct Piece<'a> {
    /// Its cache for each part.
    pub caches: &'a [Cache],
    pub positions: Range<usize>,
}

/// The layers that one device computes.
pub struct Part {
    pub device: Device,
    pub layers: Vec<Layer>,
    /// Whether GELU may come from a table of 16-bit values.
    pub rough_gelu: bool,
}

struct Pass<'a, 'g> {
    graph: &'g Graph<'a>,
    model: &'a Architecture,
    rough_gelu: bool,
    pieces: &'a [Piece<'a>],
    positions: Node<'g>,
    /// For each piece and window: the cached rows that it looks at, and their mask.
    masks: HashMap<(usize, usize), (Range<usize>, Node<'g>)>,
    /// The number of the part, and of the layer in it that is being added to the graph.
    at: (usize, usize),
}

impl Part {
    /// The layers' output for `x`, the rows of `pieces` in order. Adds those rows to their caches
    /// for this `part`.
    pub fn run(
        &mut self,
        model: &Architecture,
        (pieces, part): (&[Piece], usize),
        x: &[f32],
        threads: usize,
    ) -> Result<Vec<f32>, Error> {
        let graph =
            &Graph::new(self.layers.len() * (NODES_PER_LAYER + NODES_PER_PIECE * pieces.len()));
        let positions = pieces.iter().flat_map(|piece| piece.positions.clone());
        let positions: Vec<_> = positions.map(|position| position as i32).collect();
        let mut x = graph.input([model.width, positions.len(), 1], x);
        let (positions, rough_gelu) = (graph.integers(&positions), self.rough_gelu);
        let mut pass =
            Pass { graph, model, rough_gelu, pieces, positions, masks: HashMap::new(), at: (0, 0) };
        for (index, layer) in self.layers.iter().enumerate() {
            pass.at = (part, index);
            x = pass.chain(layer, model.layer, x);
        }
        graph.run(&mut self.device, threads, Some(x))
    }
}

impl<'a, 'g> Pass<'a, 'g> {
    fn chain(&mut self, layer: &'a Layer, chain: Chain, x: Node<'g>) -> Node<'g> {
        chain.iter().fold(x, |x, operator| self.apply(layer, *operator, x))
    }

    /// `x` and the result are `[width, rows]`.
    fn apply(&mut self, layer: &'a Layer, operator: Operator, x: Node<'g>) -> Node<'g> {
        let (graph, model, shape @ [width, rows, _]) = (self.graph, self.model, x.shape());
        let vector = |name| layer.vectors.get(name).map(|vector| graph.array(vector));
        let norm = |x: Node<'g>, name| x.rms_norm(model.epsilon) * vector(name).expect("its gains");
        let by_head = || x.reshape([model.head_size, width / model.head_size, rows]);
        match operator {
            Operator::Norm(name) => norm(x, name),
            Operator::HeadNorm(name) => norm(by_head(), name).reshape(shape),
            Operator::Product(name) => {
                let matrix = graph.array(&layer.matrices[name]);
                // Were every operand kept so finely, the class's bound would be far from tight.
                let rounds = matrix.has_wide_blocks() && !Shadow::spares(name, true);
                let y = matrix.dot(if rounds { x.rounded(32) } else { x });
                vector(name).map_or(y, |bias| y + bias)
            }
            Operator::Rotate => {
                let divisors = graph.input([layer.divisors.len(), 1, 1], &layer.divisors);
                let is_adjacent = model.pairing == Pairing::Adjacent;
                by_head().rotate(self.positions, divisors, is_adjacent).reshape(shape)
            }
            Operator::Attend(chains) => {
                let parts = chains.map(|chain| self.chain(layer, chain, x));
                self.attend(layer.window, parts)
            }
            Operator::Gate(chains) => {
                let [gate, up] = chains.map(|chain| self.chain(layer, chain, x));
                match model.activation {
                    Activation::Silu => gate.swiglu(up),
                    Activation::Clamped => unreachable!("only experts have it"),
                    Activation::Gelu if self.rough_gelu => gate.geglu(up),
                    Activation::Gelu => {
                        // The usual tanh form, since (1 + tanh u) / 2 = sigmoid(2u).
                        let slope = 2.0 * FRAC_2_PI.sqrt();
                        ((gate * gate).affine(0.044715 * slope, slope) * gate).sigmoid() * gate * up
                    }
                }
            }
            Operator::Experts(_)
            | Operator::Recur(_)
            | Operator::Damp(_)
            | Operator::Scale(_)
            | Operator::Sum(_) => {
                unreachable!("such a model is served only in integers")
            }
            Operator::Residual(branch) => x + self.chain(layer, branch, x),
        }
    }

    /// Each piece's keys and values join its cache, and its queries attend to that.
    fn attend(&mut self, window: usize, [queries, keys, values]: [Node<'g>; 3]) -> Node<'g> {
        let Architecture { heads, kv_heads, head_size, attention_scale, .. } = *self.model;
        let ((part, layer), [kv_width, rows, _]) = (self.at, keys.shape());
        let by_head = queries.reshape([head_size, heads, rows]);
        let (mut attended, mut first) = (Vec::new(), 0);
        for (number, Piece { caches, positions }) in self.pieces.iter().enumerate() {
            let own = first..first + positions.len();
            first = own.end;
            let (new_keys, new_values) = caches[part].rows(self.graph, layer, positions.clone());
            let of_piece = |all: Node<'g>| all.slice([0..kv_width, own.clone(), 0..1]);
            self.graph.write(of_piece(keys), new_keys);
            self.graph.write(of_piece(values).permute([1, 0, 2]), new_values);

            let (seen, mask) = self.mask(number, window);
            let (keys, values) = caches[part].heads(self.graph, layer, seen, kv_heads);
            let queries = by_head.slice([0..head_size, 0..heads, own]);
            attended.push(attend(queries, keys, values, attention_scale, mask));
        }
        joined(&attended).reshape(queries.shape())
    }

    fn mask(&mut self, piece: usize, window: usize) -> (Range<usize>, Node<'g>) {
        let positions = self.pieces[piece].positions.clone();
        let made = self.masks.entry((piece, window)).or_insert_with(|| {
            let oldest = |position: usize| (position + 1).saturating_sub(window);
            let start = oldest(positions.start) / TILE_ROWS * TILE_ROWS;
            let seen = start..positions.end.next_multiple_of(TILE_ROWS);
            let mut mask = vec![f32::NEG_INFINITY; seen.len() * positions.len()];
            for (row, position) in mask.chunks_mut(seen.len()).zip(positions.clone()) {
                row[oldest(position) - start..=position - start].fill(0.0);
            }
            let mask = self.graph.input([seen.len(), positions.len(), 1], &mask);
            (seen, mask)
        });
        made.clone()
    }
}

/// Not ggml's fused attention, which on a processor keeps its running sums in the cache's type.
/// Heads that share keys are treated as further rows of one head, so the cache is read once.
fn attend<'g>(
    queries: Node<'g>,
    keys: Node<'g>,
    values: Node<'g>,
    scale: f32,
    mask: Node<'g>,
) -> Node<'g> {
    let ([head_size, heads, rows], [_, seen, kv_heads]) = (queries.shape(), keys.shape());
    let shared = rows * heads / kv_heads;
    let scores = keys.dot(queries.permute([0, 2, 1]).reshape([head_size, shared, kv_heads]));
    let weights = scores.reshape([seen, rows, heads]).softmax(scale, mask);
    let mixed = values.dot(weights.reshape([seen, shared, kv_heads]));
    mixed.reshape([head_size, rows, heads]).permute([0, 2, 1]).reshape([head_size, heads, rows])
}

/// By halves, so that no row is copied more than a few times.
fn joined<'g>(pieces: &[Node<'g>]) -> Node<'g> {
    match pieces.split_at(pieces.len() / 2) {
        ([], [only]) => *only,
        (first, second) => joined(first).concat(joined(second), 2),
    }
}
