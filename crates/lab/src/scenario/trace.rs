//! A production service's recorded arrivals and sizes.

use std::str::FromStr;

/// A trace without its own scale.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    /// For each request, the wait before it and its size, as multiples of the mean wait and the
    /// median size. Never empty.
    pub requests: Vec<(f64, f64)>,
}

impl FromStr for Trace {
    type Err = String;

    fn from_str(csv: &str) -> Result<Self, String> {
        let mut lines = csv.lines().map(|line| line.split(',').map(str::trim).collect::<Vec<_>>());
        let header = lines.next().unwrap_or_default();
        let column = |name: &str| {
            let found = header.iter().position(|column| column.ends_with(name));
            found.ok_or_else(|| format!("it has no column {name}"))
        };
        let (time, tokens) = (column("TIMESTAMP")?, column("ContextTokens")?);
        let rows = lines.zip(2..).filter(|(fields, _)| fields != &[""]).map(|(fields, line)| {
            let size = || fields.get(tokens)?.parse::<u32>().ok().map(f64::from);
            let row = fields.get(time).and_then(|text| seconds(text)).zip(size());
            row.ok_or_else(|| format!("its line {line} has no time or no number of tokens"))
        });
        let mut rows = rows.collect::<Result<Vec<_>, _>>()?;

        rows.sort_by(|a, b| a.1.total_cmp(&b.1));
        let median = rows.get(rows.len() / 2).ok_or("it is empty")?.1.max(1.0);
        rows.sort_by(|a, b| a.0.total_cmp(&b.0));
        let span_s = rows[rows.len() - 1].0 - rows[0].0;
        if span_s <= 0.0 {
            return Err("it needs requests at two or more times".into());
        }
        let mean_gap_s = span_s / (rows.len() - 1) as f64;
        // The first request follows the last, where the trace is looped, after the mean wait.
        let gaps = rows.windows(2).map(|pair| (pair[1].0 - pair[0].0) / mean_gap_s);
        let sizes = rows.iter().map(|row| row.1 / median);
        Ok(Self { requests: std::iter::once(1.0).chain(gaps).zip(sizes).collect() })
    }
}

/// Reads `2023-11-16 18:15:46.68`, with or without a zone, or a plain number of seconds.
fn seconds(text: &str) -> Option<f64> {
    if let Ok(seconds) = text.parse::<f64>() {
        return seconds.is_finite().then_some(seconds);
    }
    let local = text.parse::<jiff::civil::DateTime>().ok();
    let moment = text.parse().ok().or_else(|| jiff::tz::Offset::UTC.to_timestamp(local?).ok())?;
    Some(moment.as_duration().as_secs_f64())
}
