//! A session's input. Of its answer it keeps only the tokens, since their rows are needed again only for a replay.

use std::ops::Range;

use hearthmesh_model::{Model, Tensor};

/// A prompt, and then a row for each token.
pub(crate) struct Input {
    pub(crate) prompt: Tensor,
    answer: Vec<u32>,
    /// The row of the last of those, unless the session has gone back since.
    latest: Option<Tensor>,
}

impl Input {
    pub(crate) fn new(prompt: Tensor) -> Self {
        Self { prompt, answer: Vec::new(), latest: None }
    }

    pub(crate) fn push(&mut self, row: Tensor) {
        self.answer.extend(row.tokens().expect("a generator gives the rows of tokens"));
        self.latest = Some(row);
    }

    /// Keeps only so many tokens of its answer.
    pub(crate) fn rewind(&mut self, count: usize) {
        self.latest.take_if(|_| count < self.answer.len());
        self.answer.truncate(count);
    }

    pub(crate) fn latest(&self) -> Option<&Tensor> {
        self.latest.as_ref()
    }

    /// None unless it has all those `rows`.
    pub(crate) fn get(&self, model: &Model, rows: Range<usize>) -> Option<Tensor> {
        let prompt_rows = self.prompt.rows();
        let ids = rows.start.saturating_sub(prompt_rows)..rows.end.saturating_sub(prompt_rows);
        let answer = match &self.latest {
            _ if ids.is_empty() => None,
            Some(latest) if ids == (self.answer.len() - 1..self.answer.len()) => {
                Some(latest.clone())
            }
            _ => Some(model.language()?.try_input(self.answer.get(ids)?)?),
        };
        if rows.start >= prompt_rows {
            return answer;
        }
        Tensor::join(&Vec::from_iter([self.prompt.clone()].into_iter().chain(answer)), rows)
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_audit::Calibrated;

    use super::*;

    #[test]
    fn any_rows_are_those_of_their_tokens_before_and_after_a_rewind() {
        let model = Model::tiny(2);
        let embed = |tokens: &[u32]| model.language().unwrap().input(tokens);
        let (mut tokens, mut input) = (vec![5, 6, 7], Input::new(embed(&[5, 6, 7])));
        for (kept, added) in [(0, &[8, 9, 10][..]), (3, &[]), (1, &[]), (1, &[11]), (0, &[])] {
            input.rewind(kept);
            tokens.truncate(3 + kept);
            tokens.extend(added);
            added.iter().for_each(|it| input.push(embed(&[*it])));
            for rows in (1..=tokens.len()).flat_map(|end| (0..end).map(move |start| start..end)) {
                let found = input.get(&model, rows.clone()).unwrap();
                assert!(
                    found == embed(&tokens[rows.clone()]) && found.tokens() == Some(&tokens[rows])
                );
            }
            assert_eq!(input.get(&model, 0..tokens.len() + 1), None);
        }
    }
}
