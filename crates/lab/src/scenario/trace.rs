//! A production service's recorded arrivals and sizes.

use std::str::FromStr;

/// A trace without its own scale.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    /// Never empty.
    requests: Vec<Recorded>,
}

/// One request of a trace.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Recorded {
    /// The wait before it, as a multiple of the mean wait.
    pub gap: f64,
    /// Its size, as a multiple of the median.
    pub rows: f64,
    /// Likewise that of its answer, if the trace has the column `GeneratedTokens`.
    pub output: Option<f64>,
}

impl Trace {
    /// How many requests it has.
    pub fn length(&self) -> usize {
        self.requests.len()
    }

    /// The request at `place` of the looped trace.
    pub fn at(&self, place: usize) -> Recorded {
        self.requests[place % self.requests.len()]
    }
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
        let generated = column("GeneratedTokens").ok();
        let rows = lines.zip(2..).filter(|(fields, _)| fields != &[""]).map(|(fields, line)| {
            let size = |column: usize| fields.get(column)?.parse::<u32>().ok().map(f64::from);
            let sizes = || Some([size(tokens)?, generated.map_or(Some(0.0), size)?]);
            let row = fields.get(time).and_then(|text| seconds(text)).zip(sizes());
            row.ok_or_else(|| format!("its line {line} has no time or no number of tokens"))
        });
        let mut rows = rows.collect::<Result<Vec<_>, _>>()?;

        let median = |part: usize| {
            let mut sizes: Vec<_> = rows.iter().map(|row| row.1[part]).collect();
            sizes.sort_by(f64::total_cmp);
            sizes.get(sizes.len() / 2).map(|size| size.max(1.0)).ok_or("it is empty")
        };
        let medians = [median(0)?, median(1)?];
        rows.sort_by(|a, b| a.0.total_cmp(&b.0));
        let span_s = rows[rows.len() - 1].0 - rows[0].0;
        if span_s <= 0.0 {
            return Err("it needs requests at two or more times".into());
        }
        let mean_gap_s = span_s / (rows.len() - 1) as f64;
        // The first request follows the last, where the trace is looped, after the mean wait.
        let gaps = rows.windows(2).map(|pair| (pair[1].0 - pair[0].0) / mean_gap_s);
        let requests = std::iter::once(1.0).chain(gaps).zip(&rows).map(|(gap, (_, sizes))| {
            let output = generated.map(|_| sizes[1] / medians[1]);
            Recorded { gap, rows: sizes[0] / medians[0], output }
        });
        Ok(Self { requests: requests.collect() })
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
