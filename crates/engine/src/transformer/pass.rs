//! One pass of a batch through some layers, as a ggml graph.
//!
//! The rows of all sessions go through each weight matrix together. Attention is done for each
//! session alone, so its cost does not grow with the others' length and nothing passes between them.

use std::{collections::HashMap, f32::consts::FRAC_2_PI, ops::Range};

use hearthmesh_ggml::{Array, Device, Error, Graph, Node};
use hearthmesh_model::language::{Activation, Architecture, Pairing};

use super::{
    cache::{Cache, TILE_ROWS},
    weights::{Layer, Linear},
};

/// Upper limits on the nodes that one layer adds to a graph.
const NODES_PER_LAYER: usize = 64;
const NODES_PER_PIECE: usize = 32;

/// Consecutive rows of one session.
pub struct Piece<'a> {
    pub cache: &'a Cache,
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
    pieces: &'a [Piece<'a>],
    positions: Node<'g>,
    /// For each piece and window: the cached rows that it looks at, and their mask.
    masks: HashMap<(usize, usize), (Range<usize>, Node<'g>)>,
}

impl Part {
    /// The layers' output for `x`, the rows of `pieces` in order. Adds those rows to their caches.
    pub fn run(
        &mut self,
        model: &Architecture,
        pieces: &[Piece],
        x: &[f32],
        threads: usize,
    ) -> Result<Vec<f32>, Error> {
        let graph =
            Graph::new(self.layers.len() * (NODES_PER_LAYER + NODES_PER_PIECE * pieces.len()));
        let positions = pieces.iter().flat_map(|piece| piece.positions.clone());
        let positions: Vec<_> = positions.map(|position| position as i32).collect();
        let mut x = graph.input([model.width, positions.len(), 1], x);
        let positions = graph.integers(&positions);
        let mut pass = Pass { graph: &graph, model, pieces, positions, masks: HashMap::new() };
        for (index, layer) in self.layers.iter().enumerate() {
            x = x + pass.attention(layer, index, x);
            x = x + pass.feed_forward(layer, x, self.rough_gelu);
        }
        graph.run(&mut self.device, threads, Some(x))
    }
}

impl<'a, 'g> Pass<'a, 'g> {
    fn attention(&mut self, layer: &'a Layer, index: usize, x: Node<'g>) -> Node<'g> {
        let Architecture { heads, kv_heads, head_size, pairing, .. } = *self.model;
        let rows = x.shape()[1];
        let x = self.norm(&layer.attention_norm, x);
        let rotated = |linear, norm, heads| {
            let x = self.norm(norm, self.linear(linear, x).reshape([head_size, heads, rows]));
            x.rotate(
                self.positions,
                self.graph.array(&layer.divisors),
                pairing == Pairing::Adjacent,
            )
        };
        let queries = rotated(&layer.query, &layer.query_norm, heads);
        let keys = rotated(&layer.key, &layer.key_norm, kv_heads);
        let kv_width = kv_heads * head_size;
        let (keys, values) = (keys.reshape([kv_width, rows, 1]), self.linear(&layer.value, x));

        let (mut attended, mut first) = (Vec::new(), 0);
        for (number, piece) in self.pieces.iter().enumerate() {
            let own = first..first + piece.positions.len();
            first = own.end;
            let (new_keys, new_values) =
                piece.cache.rows(self.graph, index, piece.positions.clone());
            let of_piece = |all: Node<'g>| all.slice([0..kv_width, own.clone(), 0..1]);
            self.graph.write(of_piece(keys), new_keys);
            self.graph.write(of_piece(values).permute([1, 0, 2]), new_values);

            let (seen, mask) = self.mask(number, layer.window);
            let (keys, values) = piece.cache.heads(self.graph, index, seen, kv_heads);
            let queries = queries.slice([0..head_size, 0..heads, own.clone()]);
            attended.push(attend(queries, keys, values, self.model.attention_scale, mask));
        }
        let attended = joined(&attended).reshape([heads * head_size, rows, 1]);
        self.norm(&layer.attention_output_norm, self.linear(&layer.output, attended))
    }

    fn feed_forward(&self, layer: &'a Layer, x: Node<'g>, rough_gelu: bool) -> Node<'g> {
        let x = self.norm(&layer.feed_norm, x);
        let (gate, up) = (self.linear(&layer.gate, x), self.linear(&layer.up, x));
        let hidden = match self.model.activation {
            Activation::Silu => gate.swiglu(up),
            Activation::Gelu if rough_gelu => gate.geglu(up),
            Activation::Gelu => {
                // The usual tanh form, since (1 + tanh u) / 2 = sigmoid(2u).
                let slope = 2.0 * FRAC_2_PI.sqrt();
                ((gate * gate).affine(0.044715 * slope, slope) * gate).sigmoid() * gate * up
            }
        };
        self.norm(&layer.feed_output_norm, self.linear(&layer.down, hidden))
    }

    fn linear(&self, Linear { matrix, bias }: &'a Linear, x: Node<'g>) -> Node<'g> {
        let y = self.graph.array(matrix).dot(x);
        bias.as_ref().map_or(y, |bias| y + self.graph.array(bias))
    }

    fn norm(&self, gain: &'a Option<Array>, x: Node<'g>) -> Node<'g> {
        gain.as_ref().map_or(x, |gain| x.rms_norm(self.model.epsilon) * self.graph.array(gain))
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
