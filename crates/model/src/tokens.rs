//! The first stage's input as token ids, which take a two-thousandth of a large model's rows.
//!
//! Invariant: ids are only a way to send or keep rows. Whatever is hashed and signed is the rows, so a
//! wrong embedding fails like any other wrong input, and evidence needs no embedding.

use std::slice;

use serde::{Deserialize, Serialize};

use crate::Tensor;

/// Some rows of a session's input.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tokens {
    /// The session's very first row, if they begin with it. That of a short canary is no token's. It is
    /// spelled out in every session, so that sizes give no canary away.
    pub first_row: Option<Tensor>,
    /// One for each row, that first one included.
    pub ids: Vec<u32>,
}

impl Tokens {
    /// Those of `input`, which `is_start` if it begins its session. None unless it was made of tokens.
    pub fn of(input: &Tensor, is_start: bool) -> Option<Self> {
        let ids = input.tokens()?.to_vec();
        let first_row = is_start.then(|| Tensor::join(slice::from_ref(input), 0..1)).flatten();
        Some(Self { first_row, ids })
    }

    /// The rows again, by way of `embed`. None if that fails, or the first row is unlike the others.
    pub fn to_input(&self, embed: impl FnOnce(&[u32]) -> Option<Tensor>) -> Option<Tensor> {
        let rows = embed(&self.ids)?;
        match &self.first_row {
            Some(first) => rows.with_first_row(first),
            None => Some(rows),
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_exact::{BLOCK, Rows};

    use super::*;
    use crate::{Element, Embedding, Matrix};

    fn embedding() -> Embedding {
        Embedding::new(Rows::encode(BLOCK, &Vec::from_iter((0..10 * BLOCK).map(|it| it as f32))))
    }

    #[test]
    fn every_step_of_a_session_comes_back_from_its_ids() {
        let (embedding, mut mixed) = (embedding(), Matrix::zeros(1, BLOCK));
        mixed.values_mut()[3] = 1.0;
        let prompt = embedding.embed(&[4, 9, 0]).unwrap();
        let canary = prompt.with_first_row(&Tensor::round(&mixed, Element::Int8)).unwrap();
        assert_ne!(prompt.bytes(), canary.bytes());
        for prompt in [prompt, canary] {
            let parts = [prompt, embedding.embed(&[7]).unwrap()];
            for rows in [0..1, 0..4, 1..3, 2..4] {
                let step = Tensor::join(&parts, rows.clone()).unwrap();
                let tokens = Tokens::of(&step, rows.start == 0).unwrap();
                assert_eq!(tokens.ids, [4, 9, 0, 7][rows]);
                assert_eq!(tokens.to_input(|ids| embedding.embed(ids)), Some(step));
            }
        }
    }

    #[test]
    fn ids_and_rows_that_do_not_fit_give_no_input() {
        let embedding = embedding();
        let row = |rows, width, element| Some(Tensor::round(&Matrix::zeros(rows, width), element));
        for (first_row, ids) in [
            (None, vec![]),
            (None, vec![1, 10]),
            (row(2, BLOCK, Element::Int8), vec![1, 2]),
            (row(1, 2 * BLOCK, Element::Int8), vec![1, 2]),
            (row(1, BLOCK, Element::F32), vec![1]),
        ] {
            assert_eq!(Tokens { first_row, ids }.to_input(|ids| embedding.embed(ids)), None);
        }
    }
}
