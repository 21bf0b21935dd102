//! Tables and plots.

use std::{fmt::Display, ops::Range, path::Path};

use plotters::prelude::*;

/// Counts, in order. A wait that never ended is [`NEVER`].
pub struct Spread(Vec<u64>);

pub const NEVER: u64 = u64::MAX;

impl FromIterator<u64> for Spread {
    fn from_iter<I: IntoIterator<Item = u64>>(counts: I) -> Self {
        let mut counts: Vec<_> = counts.into_iter().collect();
        counts.sort_unstable();
        Self(counts)
    }
}

impl Spread {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn quantile(&self, share: f64) -> Option<u64> {
        let rank = (self.0.len() as f64 * share).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().filter(|count| *count != NEVER)
    }

    /// The quantile, as a table shows it.
    pub fn at(&self, share: f64) -> String {
        self.quantile(share).map_or("-".into(), |count| count.to_string())
    }

    pub fn above(&self, limit: u64) -> usize {
        self.0.len() - self.0.partition_point(|count| *count <= limit)
    }

    /// A table of how many counts lie between each of `limits` and the one before it.
    pub fn histogram(&self, what: &str, limits: &[u64]) {
        let titles: String = limits.iter().map(|limit| format!(" | up to {limit}")).collect();
        table(&format!("{what}{titles} | more"));
        let above = limits.iter().map(|limit| self.above(*limit));
        let above: Vec<_> = [self.count()].into_iter().chain(above).chain([0]).collect();
        let between: Vec<_> = above.windows(2).map(|it| (it[0] - it[1]).to_string()).collect();
        row(&[&"how many", &between.join(" | ")]);
    }

    pub fn mean(&self) -> f64 {
        self.0.iter().map(|count| *count as f64).sum::<f64>() / self.0.len() as f64
    }
}

/// Starts a Markdown table, whose column titles are parted by `|`.
pub fn table(titles: &str) {
    println!("\n| {titles} |\n|{}", " --- |".repeat(titles.split('|').count()));
}

pub fn row(cells: &[&dyn Display]) {
    println!("|{}", cells.iter().map(|cell| format!(" {cell} |")).collect::<String>());
}

pub fn percent(some: usize, all: usize) -> String {
    format!("{:.2}%", 100.0 * some as f64 / all.max(1) as f64)
}

/// Lines over two logarithmic axes.
pub struct Plot<'a> {
    pub title: &'a str,
    /// Its title, and its ticks from one end to the other.
    pub x: (&'a str, &'a [f64]),
    pub y: (&'a str, Range<f64>),
    pub lines: Vec<(String, Vec<(f64, f64)>)>,
    pub legend: SeriesLabelPosition,
}

/// Told apart by the colour-blind too (Okabe and Ito).
const COLOURS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(0, 0, 0),
];

impl Plot<'_> {
    pub fn write(self, path: &Path) -> anyhow::Result<()> {
        let area = SVGBackend::new(path, (800, 480)).into_drawing_area();
        area.fill(&WHITE)?;
        let ticks = self.x.1.to_vec();
        let x = (ticks[0]..ticks[ticks.len() - 1]).log_scale().with_key_points(ticks);
        let mut chart = ChartBuilder::on(&area)
            .caption(self.title, ("sans-serif", 20))
            .margin(16)
            .x_label_area_size(44)
            .y_label_area_size(70)
            .build_cartesian_2d(x, self.y.1.log_scale())?;
        let plain = |value: &f64| (*value as f32).to_string();
        chart
            .configure_mesh()
            .x_desc(self.x.0)
            .y_desc(self.y.0)
            .label_style(("sans-serif", 15))
            .x_label_formatter(&plain)
            .y_label_formatter(&plain)
            .draw()?;
        for ((label, points), colour) in self.lines.into_iter().zip(COLOURS.into_iter().cycle()) {
            let style = colour.stroke_width(2);
            let line = chart.draw_series(LineSeries::new(points, style))?;
            line.label(label).legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], style));
        }
        chart
            .configure_series_labels()
            .position(self.legend)
            .label_font(("sans-serif", 15))
            .background_style(WHITE)
            .border_style(BLACK)
            .draw()?;
        Ok(area.present()?)
    }
}
