//! The rest of an answer that the reference began and could not finish, on volunteers.

use async_trait::async_trait;
use hearthmesh_model::Tensor;

use super::Completion;
use crate::{
    answers::Entry,
    generator::{Generator, Trip},
};

/// The generator of a session whose prompt ends with the tokens that its user has had.
pub struct Resumed<'a> {
    answer: &'a mut Completion,
    had: usize,
}

impl<'a> Resumed<'a> {
    /// Takes back the tokens of `answer` that were not released.
    pub fn new(answer: &'a mut Completion) -> Self {
        answer.leave_twin();
        Self { had: answer.picked(), answer }
    }

    /// The session's prompt after the user's `own`, in tokens and as the first stage takes it.
    pub fn prompt(&self, own: &[u32]) -> (Vec<u32>, Tensor) {
        let tokens = [own, &self.answer.tokens[..self.had]].concat();
        let rows = self.answer.shared.model.embed(&tokens);
        (tokens, rows)
    }
}

#[async_trait]
impl Generator for Resumed<'_> {
    async fn pick(&mut self, output: Tensor) -> Option<Tensor> {
        self.answer.pick(output).await
    }

    fn release(&mut self, count: usize, entry: Option<&Entry>) {
        self.answer.release(self.had + count, entry);
    }

    fn rewind(&mut self, count: usize) {
        self.answer.rewind(self.had + count);
    }

    async fn cancelled(&self) {
        self.answer.cancelled().await;
    }

    fn hear_outputs(&mut self, outputs: &[Tensor]) {
        self.answer.hear_outputs(outputs);
    }

    fn may_guess(&self) -> bool {
        self.answer.may_guess()
    }

    async fn guess(&mut self, trip: Trip) -> Option<Tensor> {
        self.answer.guess(trip).await
    }

    fn tokens(&self) -> &[u32] {
        &self.answer.tokens[self.had..]
    }
}
