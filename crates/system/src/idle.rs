//! How many of the processors that this process may use are idle.
//!
//! Linux counts the threads that want to run only for the whole machine. For a process that is pinned to a few
//! processors that says nothing, so there the recent idle time of just those is read.

use std::{
    fs,
    ops::RangeInclusive,
    sync::Mutex,
    time::{Duration, Instant},
};

/// Linux counts time in hundredths of a second, so a shorter while would show little.
const SAMPLE_EVERY: Duration = Duration::from_millis(250);

/// Remembers the latest sample.
#[derive(Default)]
pub struct IdleProcessors(Mutex<Option<Sample>>);

struct Sample {
    at: Instant,
    /// None if the process is not pinned, or the system does not say.
    ticks: Option<Ticks>,
    /// The share of its processors' time that others left since the sample before.
    spare_share: f64,
}

/// The time of the allowed processors, since they started.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Ticks {
    all: u64,
    /// Idle, or used by this process.
    spare: u64,
    /// Whether any processor is not allowed.
    is_pinned: bool,
}

impl IdleProcessors {
    /// How many of so many `processors`, which are all that it may use, nobody else wants.
    pub fn count(&self, processors: usize) -> usize {
        let mut latest = self.0.lock().expect("a panic ends the process");
        let before = latest.take_if(|it| it.at.elapsed() >= SAMPLE_EVERY).and_then(|it| it.ticks);
        let sample = latest.get_or_insert_with(|| {
            let ticks = Ticks::read().filter(|it| it.is_pinned);
            let spare_share = ticks.zip(before).map_or(1.0, |(now, then)| now.spare_share(then));
            Sample { at: Instant::now(), ticks, spare_share }
        });
        match sample.ticks {
            Some(_) => (sample.spare_share * processors as f64).round() as usize,
            None => processors.saturating_sub(others_running().unwrap_or(0)),
        }
    }
}

/// The time of the processors that this process may use, and how much of that other programs took, in any one unit.
#[cfg(unix)]
pub fn processor_times() -> Option<[u64; 2]> {
    Ticks::read().map(|it| [it.all, it.all.saturating_sub(it.spare)])
}

impl Ticks {
    fn read() -> Option<Self> {
        let read = |path| fs::read_to_string(path).ok();
        Self::parse(&read("/proc/stat")?, &read("/proc/self/status")?, &read("/proc/self/stat")?)
    }

    /// From the text of those three files.
    fn parse(machine: &str, status: &str, process: &str) -> Option<Self> {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let allowed: Vec<_> = list.trim().split(',').map(parse_range).collect::<Option<_>>()?;
        let (mut all, mut idle, mut is_pinned) = (0, 0, false);
        for line in machine.lines() {
            let Some((name, times)) = line.split_once(' ') else { continue };
            let Some(Ok(number)) = name.strip_prefix("cpu").map(str::parse) else { continue };
            if allowed.iter().any(|range| range.contains(&number)) {
                // After these eight come parts of the first two. The fourth and fifth are idle.
                let times = parse_numbers(times, 0, 8)?;
                all += times.iter().sum::<u64>();
                idle += times.get(3..5)?.iter().sum::<u64>();
            } else {
                is_pinned = true;
            }
        }
        // Its time as a user and in the kernel. The program's name before them may hold anything.
        let own: u64 = parse_numbers(process.rsplit_once(')')?.1, 11, 2)?.iter().sum();
        Some(Self { all, spare: idle + own, is_pinned })
    }

    fn spare_share(self, before: Self) -> f64 {
        let all = self.all.saturating_sub(before.all).max(1);
        (self.spare.saturating_sub(before.spare) as f64 / all as f64).min(1.0)
    }
}

fn parse_range(text: &str) -> Option<RangeInclusive<usize>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?)
}

/// So many words of `text`, after the `skipped` ones.
fn parse_numbers(text: &str, skipped: usize, count: usize) -> Option<Vec<u64>> {
    text.split_whitespace().skip(skipped).take(count).map(|word| word.parse().ok()).collect()
}

/// How many threads of the whole machine, besides this one, want a processor now.
fn others_running() -> Option<usize> {
    let load = fs::read_to_string("/proc/loadavg").ok()?;
    load.split([' ', '/']).nth(3)?.parse::<usize>().ok()?.checked_sub(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pinned_process_counts_its_own_processors_and_its_own_work_as_spare() {
        let machine = "cpu  250 0 0 150 0 0 0 0 0 0\ncpu0 100 0 0 0 0 0 0 0 0 0\n\
            cpu1 100 0 0 0 0 0 0 0 0 0\ncpu2 50 0 0 40 10 0 0 0 0 0\ncpu3 0 0 0 100 0 0 0 0 0 0\nintr 7";
        let process = "9 (a) b) R 1 9 9 0 -1 0 0 0 0 0 45 5 0 0 20 0";
        let share = |list| {
            let ticks = Ticks::parse(machine, &format!("Cpus_allowed_list:\t{list}\n"), process);
            ticks
                .filter(|it| it.is_pinned)
                .map(|it| it.spare_share(Ticks { all: 0, spare: 0, ..it }))
        };
        assert_eq!([share("2-3"), share("0,2"), share("0-3")], [Some(1.0), Some(0.5), None]);
    }
}
