//! What a volunteer sees of a session's guesses: their numbers, which were rewound, and the time that they add.

use serde::{Deserialize, Serialize};

/// Totals over the steps of one answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Guessed {
    /// By whether they had no guess, one, two, or more: the steps, and the time from the step before.
    steps: [u32; 4],
    gaps_us: [u64; 4],
    rows: u32,
    most_rows: u32,
    /// The steps before the first that had any.
    steps_before: u32,
    rewinds: u32,
    rewound_rows: u32,
}

impl Guessed {
    /// Notes a step with so many `guesses`, which went `back` over some rows and came `gap_us` after the last.
    pub fn add(&mut self, guesses: u32, back: u32, gap_us: u64) {
        let size = guesses.min(3) as usize;
        self.steps[size] += 1;
        self.gaps_us[size] += gap_us;
        self.rows += guesses;
        self.most_rows = self.most_rows.max(guesses);
        self.steps_before += u32::from(self.rows == 0);
        self.rewinds += u32::from(back > 0);
        self.rewound_rows += back;
    }

    /// For the classifier. All are NaN if nothing was guessed.
    pub fn features(&self) -> Vec<f64> {
        let counts =
            [self.rows, self.most_rows, self.steps_before, self.rewinds, self.rewound_rows];
        let counts @ [rows, _, _, rewinds, rewound] = counts.map(f64::from);
        let steps = f64::from(self.steps.iter().sum::<u32>());
        let mut features = counts.to_vec();
        features.extend([rows / steps, rewinds / steps, rewound / rows, steps + rows - rewound]);
        for (count, gaps_us) in self.steps.map(f64::from).into_iter().zip(self.gaps_us) {
            features.extend([count / steps, gaps_us as f64 / count]);
        }
        if self.rows == 0 {
            features.fill(f64::NAN);
        }
        features
    }
}
