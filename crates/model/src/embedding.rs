//! A converted model's embedding, which is checked at each use like its other weights.

use hearthmesh_exact::Rows;

use crate::{Seal, Tensor};

/// A row for each token, and a checksum for each row.
pub struct Embedding {
    rows: Rows,
    seals: Vec<Seal>,
}

impl Embedding {
    /// Takes `rows` to be right as they are now.
    pub fn new(rows: Rows) -> Self {
        let embedding = Self { seals: vec![Seal::default(); rows.count()], rows };
        (0..embedding.seals.len()).for_each(|token| _ = embedding.row(token));
        embedding
    }

    /// What the first stage takes. None if there is no token, or one is not in the vocabulary. Panics if
    /// a row is damaged.
    pub fn embed(&self, tokens: &[u32]) -> Option<Tensor> {
        let mut rows = Rows::new(self.rows.width);
        for token in tokens.iter().map(|token| *token as usize) {
            (token < self.seals.len()).then(|| rows.append(&self.row(token)))?;
        }
        (!tokens.is_empty()).then(|| Tensor::of_rows(rows).with_tokens(tokens))
    }

    /// The copy is checked, and not the original, so that the check covers what is used.
    fn row(&self, token: usize) -> Rows {
        let row = self.rows.slice(token..token + 1);
        self.seals[token]
            .assert_holds([bytemuck::cast_slice(&row.values), bytemuck::cast_slice(&row.scales)]);
        row
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use hearthmesh_exact::samples::Samples;

    use super::*;

    #[test]
    fn a_flipped_bit_in_a_value_or_a_scale_is_noticed_when_its_row_is_used() {
        let sound = Samples::new(1).plain_rows(64, 3);
        let flips: [fn(&mut Rows); 2] = [|rows| rows.values[100] ^= 4, |rows| rows.scales[3] ^= 1];
        for flip in flips {
            let mut embedding = Embedding::new(sound.clone());
            flip(&mut embedding.rows);
            assert_eq!(embedding.embed(&[2]), Some(Tensor::of_rows(sound.slice(2..3))));
            assert!(catch_unwind(|| embedding.embed(&[0, 1])).is_err());
        }
    }
}
