//! Whether an answer of the stand-in is what honest hops could have made.

use hearthmesh_audit::RouteBound;
use hearthmesh_model::{Class, Matrix, Model};

/// The [drift](RouteBound::drift) of the answer `y` to `x`, after hops of these `classes`. Above 1 is a wrong answer.
pub fn answer_error(model: &Model, classes: &[Class], x: &Matrix, y: &Matrix) -> f32 {
    let mut bound = RouteBound::new(x);
    classes.iter().enumerate().for_each(|(position, class)| bound.pass(model, position, *class));
    bound.drift(y)
}
