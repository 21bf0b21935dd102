//! The processor time of this program's other processes, such as a second volunteer or an auditor.
//!
//! That is the pool's own work, and no sign that the machine's owner wants it. Only Linux tells it.

use std::{collections::HashMap, ffi::OsString, fs, path::Path};

/// The ticks that each had used at the last look, by its id.
#[derive(Default)]
pub struct Kin(HashMap<OsString, u64>);

impl Kin {
    /// The ticks that they have used since the last call, by what the folder of `processes` says.
    pub fn ticks_since(&mut self, processes: &Path) -> u64 {
        let (own, own_id) = (processes.join("self"), fs::read_link(processes.join("self")));
        // One on other processors takes nothing from these.
        let is_alike = |folder: &Path| {
            ["Name:", "Cpus_allowed_list:"]
                .iter()
                .all(|key| status(folder, key) == status(&own, key))
        };
        let all = fs::read_dir(processes).into_iter().flatten().flatten();
        let others = all.filter(|it| {
            it.file_type().is_ok_and(|it| it.is_dir())
                && own_id.as_ref().is_ok_and(|id| *id != it.file_name())
                && is_alike(&it.path())
        });
        let now = others.filter_map(|it| Some((it.file_name(), ticks(&it.path())?))).collect();
        let before = std::mem::replace(&mut self.0, now);
        self.0.iter().map(|(id, now)| now.saturating_sub(*before.get(id).unwrap_or(&0))).sum()
    }
}

fn status(process: &Path, key: &str) -> Option<String> {
    let text = fs::read_to_string(process.join("status")).ok()?;
    text.lines().find_map(|line| line.strip_prefix(key)).map(String::from)
}

/// As a user and in the kernel. The program's name before them may hold anything.
fn ticks(process: &Path) -> Option<u64> {
    let text = fs::read_to_string(process.join("stat")).ok()?;
    let words = text.rsplit_once(')')?.1.split_whitespace();
    words.skip(11).take(2).map(|it| it.parse::<u64>().ok()).sum()
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn only_other_processes_of_this_program_on_the_same_processors_count() {
        let folder = std::env::temp_dir().join(format!("processes-{}", std::process::id()));
        fs::create_dir_all(&folder).unwrap();
        let mut kin = Kin::default();
        let write = |id: &str, name: &str, processors: &str, ticks: u64| {
            let process = folder.join(id);
            fs::create_dir_all(&process).unwrap();
            let status = format!("Name:\t{name}\nCpus_allowed_list:\t{processors}\n");
            fs::write(process.join("status"), status).unwrap();
            let stat = format!("{id} ({name}) S 1 1 1 0 -1 0 0 0 0 0 {ticks} {ticks} 7 7 20");
            fs::write(process.join("stat"), stat).unwrap();
        };
        std::os::unix::fs::symlink("1", folder.join("self")).unwrap();
        for (ticks, used) in [(100, 200), (130, 60)] {
            write("1", "hearthmesh", "0-3", ticks);
            write("2", "hearthmesh", "0-3", ticks);
            write("3", "hearthmesh", "4-7", ticks);
            write("4", "a) game", "0-3", ticks);
            assert_eq!(kin.ticks_since(&folder), used);
        }
        fs::remove_dir_all(folder.join("2")).unwrap();
        assert_eq!(kin.ticks_since(&folder), 0);
        fs::remove_dir_all(folder).unwrap();
    }
}
