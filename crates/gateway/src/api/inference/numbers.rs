//! Reads a tensor's values from JSON. No I/O.
//!
//! Nearly all of a JSON request is one list of numbers. It is cut out and read here, and only the
//! few bytes around it go to a general parser; see `journal/http-path.md`.

use std::borrow::Cow;

use anyhow::{Result, bail};

/// A request's `data` as little-endian `f32`, and the request with `[]` in its place. `NaN` and
/// `Infinity` are read too, so that they can be refused by name.
type Cut<'a> = (Option<Vec<u8>>, Cow<'a, [u8]>);

/// Looks for `data` within the first `search_bytes` only.
pub fn cut(json: &[u8], width: usize, search_bytes: usize) -> Result<Cut<'_>> {
    let Some(start) = find_data(&json[..json.len().min(search_bytes)]) else {
        return Ok((None, json.into()));
    };
    // Python writes about 20 bytes for each value.
    let mut reader = Reader { rest: &json[start..], values: Vec::with_capacity(json.len() / 4) };
    if reader.tensor(width).is_none() {
        let at = json.len() - reader.rest.len();
        bail!("`data` must be a list of finite numbers, flat or in whole rows; see byte {at}");
    }
    Ok((Some(reader.values), [&json[..start], b"[]", reader.rest].concat().into()))
}

/// Where the list begins that is the `data` of an object in a list in the outermost object.
fn find_data(json: &[u8]) -> Option<usize> {
    const NESTING: &[u8] = b"{[{";
    let (mut open, mut at) = (Vec::new(), 0);
    loop {
        match *json.get(at)? {
            bracket @ (b'{' | b'[') => open.push(bracket),
            b'}' | b']' => drop(open.pop()),
            b'"' => {
                let after_key = json[at..].strip_prefix(br#""data""#).filter(|_| open == NESTING);
                let value = after_key.and_then(|rest| rest.trim_ascii_start().strip_prefix(b":"));
                if let Some(list @ [b'[', ..]) = value.map(<[u8]>::trim_ascii_start) {
                    return Some(json.len() - list.len());
                }
                at += 1;
                while *json.get(at)? != b'"' {
                    at += if json[at] == b'\\' { 2 } else { 1 };
                }
            }
            _ => {}
        }
        at += 1;
    }
}

struct Reader<'a> {
    rest: &'a [u8],
    values: Vec<u8>,
}

impl Reader<'_> {
    fn tensor(&mut self, width: usize) -> Option<()> {
        let by_rows = self.rest.get(1..)?.trim_ascii_start().starts_with(b"[");
        if !by_rows {
            return self.list(Self::number);
        }
        self.list(|reader| {
            let before = reader.values.len();
            reader.list(Self::number)?;
            (reader.values.len() - before == width * size_of::<f32>()).then_some(())
        })
    }

    fn list(&mut self, item: impl Fn(&mut Self) -> Option<()>) -> Option<()> {
        self.take(b'[')?;
        if self.take(b']').is_some() {
            return Some(());
        }
        loop {
            item(self)?;
            if self.take(b',').is_none() {
                return self.take(b']');
            }
        }
    }

    fn number(&mut self) -> Option<()> {
        self.rest = self.rest.trim_ascii_start();
        let (value, length) = fast_float2::parse_partial::<f32, _>(self.rest).ok()?;
        self.values.extend_from_slice(&value.to_le_bytes());
        self.rest = &self.rest[length..];
        Some(())
    }

    fn take(&mut self, byte: u8) -> Option<()> {
        self.rest = self.rest.trim_ascii_start().strip_prefix(&[byte])?;
        Some(())
    }
}
