//! A tensor's values as JSON. No I/O.
//!
//! Nearly all of a JSON request is one list of numbers. It is cut out and read here, and only the
//! few bytes around it go to a general parser; see `journal/http-path.md`.

/// The `data` of a request, and the rest of it.
pub struct Cut {
    /// Little-endian `f32`. `NaN` and `Infinity` are read too, so that they can be refused by name.
    pub values: Vec<u8>,
    /// The request, with `[]` in their place.
    pub rest: Vec<u8>,
}

/// `data` is not a list of numbers, or of whole rows of them, at this byte.
#[derive(Debug, PartialEq, Eq)]
pub struct NotNumbers(pub usize);

/// None if `json` has no list under that key within its first `search_bytes`.
pub fn cut(json: &[u8], width: usize, search_bytes: usize) -> Result<Option<Cut>, NotNumbers> {
    let Some(start) = find_data(&json[..json.len().min(search_bytes)]) else { return Ok(None) };
    // Python writes about 20 bytes for each value.
    let mut reader = Reader { rest: &json[start..], values: Vec::with_capacity(json.len() / 4) };
    reader.tensor(width).ok_or_else(|| NotNumbers(json.len() - reader.rest.len()))?;
    Ok(Some(Cut { values: reader.values, rest: [&json[..start], b"[]", reader.rest].concat() }))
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

/// Appends finite `values`, each in the fewest digits that read back as the same `f32`.
pub fn write(values: &[f32], text: &mut Vec<u8>) {
    let mut digits = zmij::Buffer::new();
    for value in values {
        text.extend_from_slice(digits.format_finite(*value).as_bytes());
        text.push(b',');
    }
    text.pop();
}
