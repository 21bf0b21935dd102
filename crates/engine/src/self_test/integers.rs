//! The self-test of a converted stage: whether a device gives the definition's bits on its real weights,
//! and how fast.

use std::time::{Duration, Instant};

use hearthmesh_batching::{Engine, Keeping, Step, StepError};
use hearthmesh_exact::{Device, PAGE_ROWS, Rows, Stage, definition, samples::Samples};
use serde::Serialize;
use sha2::{Digest, Sha256};

/// The session that is compared is a prompt of more than a page, and then single rows.
const PROMPT_ROWS: usize = PAGE_ROWS + 5;
const STEPS: usize = 4;
/// The prompt that is timed. Single rows are timed after it.
const TIMED_ROWS: usize = 8 * PAGE_ROWS;
/// Each of the two is repeated for at least so long.
const TIMING: Duration = Duration::from_millis(500);

/// How a device fares on one stage.
#[derive(Debug, Serialize)]
pub struct DeviceReport {
    /// Its name.
    pub device: String,
    /// Whether it gave the definition's bits.
    pub matches: bool,
    /// Of its outputs' values and then their scales, little-endian. The inputs depend on the model alone.
    pub sha256: String,
    /// In a prompt of 512 rows.
    pub prompt_rows_per_s: f64,
    /// For one stream after such a prompt.
    pub step_rows_per_s: f64,
}

/// Runs a [checked](Stage::check) stage on `device`.
pub fn test_device(device: &dyn Device, stage: &Stage) -> Result<DeviceReport, StepError> {
    let engine = Engine::new(device, stage, TIMED_ROWS / PAGE_ROWS + 1)
        .map_err(|error| StepError::Device(error.to_string()))?;
    let input = Samples::new(0).plain_rows(stage.shape.width, TIMED_ROWS + 1);
    let run = |position: usize, rows: usize| {
        let input = input.slice(position..position + rows);
        engine.run(vec![Step::new(0, position, input, Keeping::Firm)]).remove(0)
    };
    let mut output = run(0, PROMPT_ROWS)?;
    for position in PROMPT_ROWS..PROMPT_ROWS + STEPS {
        output.append(&run(position, 1)?);
    }
    let rows_per_s = |position, rows| {
        let (began, mut done) = (Instant::now(), 0);
        while began.elapsed() < TIMING {
            done += run(position, rows)?.count();
        }
        Ok((done as f64 / began.elapsed().as_secs_f64()).round())
    };
    Ok(DeviceReport {
        device: device.name(),
        prompt_rows_per_s: rows_per_s(0, TIMED_ROWS)?,
        step_rows_per_s: rows_per_s(TIMED_ROWS, 1)?,
        matches: output == definition::run_stage(stage, &input.slice(0..output.count())),
        sha256: sha256(&output),
    })
}

fn sha256(rows: &Rows) -> String {
    let values = rows.values.iter().map(|value| *value as u8);
    let bytes: Vec<_> = values.chain(rows.scales.iter().flat_map(|it| it.to_le_bytes())).collect();
    hex::encode(Sha256::digest(bytes))
}
