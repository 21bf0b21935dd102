//! Cards that Linux lists, though no driver has offered them.

use std::{fs, io, path::Path};

/// By their numbers on the PCI bus, each with the kind of device that would compute on it.
const MAKERS: [(&str, &str, &str); 3] =
    [("0x10de", "NVIDIA", "cuda"), ("0x1002", "AMD", "vulkan"), ("0x8086", "Intel", "vulkan")];
const DISPLAY_CLASS: &str = "0x03";

/// Why each GPU under `root` goes unused, given why a kind of device is `absent`.
pub fn explain(root: &Path, absent: impl Fn(&str) -> Option<String>) -> Vec<String> {
    let list = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
    let explain = |device: fs::DirEntry| {
        let read = |name| fs::read_to_string(device.path().join(name)).ok();
        let vendor = read("class")?.starts_with(DISPLAY_CLASS).then(|| read("vendor"))??;
        let (_, maker, kind) = MAKERS.into_iter().find(|it| it.0 == vendor.trim())?;
        let is_closed = |name: &String| {
            let opened =
                fs::File::options().read(true).write(true).open(root.join("dev/dri").join(name));
            opened.is_err_and(|it| {
                matches!(it.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::NotFound)
            })
        };
        let nodes = list(&device.path().join("drm")).flat_map(|it| it.file_name().into_string());
        let why = absent(kind)?;
        let why = match nodes
            .filter(|it| kind == "vulkan" && it.starts_with("renderD"))
            .find(is_closed)
        {
            Some(node) => {
                format!("this user may not open /dev/dri/{node}, which takes the group `render`")
            }
            None => why,
        };
        Some(format!("This machine's {maker} GPU is not used: {why}"))
    };
    let mut all = Vec::from_iter(list(&root.join("sys/bus/pci/devices")).filter_map(explain));
    all.sort();
    all.dedup();
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_gpu_that_no_driver_offers_is_explained() {
        let root = tempfile::tempdir().unwrap();
        let devices =
            [("a", "0x030000", "0x10de"), ("b", "0x030000", "0x1002"), ("c", "0x020000", "0x8086")];
        for (name, class, vendor) in devices {
            let folder = root.path().join("sys/bus/pci/devices").join(name);
            fs::create_dir_all(folder.join("drm/renderD128")).unwrap();
            fs::write(folder.join("class"), format!("{class}\n")).unwrap();
            fs::write(folder.join("vendor"), format!("{vendor}\n")).unwrap();
        }
        let said = explain(root.path(), |kind| Some(format!("{kind} is not installed")));
        assert_eq!(said.len(), 2, "{said:?}");
        assert!(said[0].contains("AMD") && said[0].contains("group `render`"), "{said:?}");
        assert!(said[1].contains("NVIDIA") && said[1].contains("cuda is not"), "{said:?}");
        assert!(explain(root.path(), |_| None).is_empty());
    }
}
