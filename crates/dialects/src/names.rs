//! What a client can ask for by a model's name alone.

/// After the model's name, this asks that no volunteer hear of the request.
pub const PRIVATE: &str = ":private";
/// After either, this asks for nothing but what has passed a full check.
pub const CHECKED: &str = ":checked";

/// A request's `model`, taken apart.
#[derive(Clone, Copy, Debug)]
pub struct Name<'a> {
    /// The model's own.
    pub model: &'a str,
    /// It has [`PRIVATE`].
    pub is_private: bool,
    /// It has [`CHECKED`].
    pub is_checked: bool,
}

impl<'a> Name<'a> {
    /// Any other ending stays in the model's name, which is then unknown.
    pub fn of(asked: &'a str) -> Self {
        let strip =
            |name: &'a str, end| name.strip_suffix(end).map_or((name, false), |it| (it, true));
        let (rest, is_checked) = strip(asked, CHECKED);
        let (model, is_private) = strip(rest, PRIVATE);
        Self { model, is_private, is_checked }
    }
}
