//! A driver that runs the kernels' source on the processor. It needs a C++ compiler.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
    process::Command,
    ptr,
    sync::Arc,
};

use hearthmesh_exact::DeviceError;
use hearthmesh_exact_cuda::{Address, Card, Cuda, Driver, Launch};
use libloading::Library;
use parking_lot::Mutex;

/// The most that one allocation may take.
pub const MEMORY: usize = 1 << 30;

type Kernel = unsafe extern "C" fn(*const u32, u32, *const u8, usize);

/// The compiled kernels. They have one set of threads, so one launch runs at a time.
pub struct Kernels {
    library: Mutex<Library>,
    launched: Mutex<BTreeSet<String>>,
}

impl Kernels {
    /// `flags` come last, and so overrule the usual ones.
    pub fn compile(flags: &[&str]) -> Arc<Self> {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let library = folder.path().join("kernels.so");
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/emulation/emulation.cpp");
        let status = Command::new("c++")
            .args(["-std=c++17", "-O2", "-shared", "-fPIC", "-march=native", "-ffp-contract=off"])
            .args(["-fno-strict-aliasing", "-U_FORTIFY_SOURCE", "-fno-gnu-unique"])
            .args(flags)
            .arg(source)
            .arg("-o")
            .arg(&library)
            .status();
        assert!(status.expect("a C++ compiler is installed").success());
        // SAFETY: It is the library that was just built.
        let library = Mutex::new(unsafe { Library::new(&library) }.unwrap());
        Arc::new(Self { library, launched: Mutex::default() })
    }

    /// The names of all that have run.
    pub fn launched(&self) -> BTreeSet<String> {
        self.launched.lock().clone()
    }

    /// The `card` decides which kernels run, and how.
    pub fn device(self: &Arc<Self>, card: Card) -> Cuda {
        let kernels = self.clone();
        Cuda::with_driver(Arc::new(Emulated { card, kernels, mappings: Mutex::default() }))
    }
}

struct Emulated {
    card: Card,
    kernels: Arc<Kernels>,
    /// For each allocation, the start and the length of its pages.
    mappings: Mutex<HashMap<Address, (usize, usize)>>,
}

impl Driver for Emulated {
    fn card(&self) -> &Card {
        &self.card
    }

    /// What follows an allocation cannot be touched, so that a kernel that runs past it crashes the test.
    fn allocate(&self, bytes: usize) -> Result<Address, DeviceError> {
        const GUARD: usize = 1 << 20;
        if bytes > MEMORY {
            return Err(DeviceError::OutOfMemory(format!("{bytes} bytes")));
        }
        let (usable, flags) = (bytes.next_multiple_of(GUARD), libc::MAP_PRIVATE | libc::MAP_ANON);
        // SAFETY: The mapping is new.
        let start = unsafe {
            let start = libc::mmap(ptr::null_mut(), usable + GUARD, libc::PROT_NONE, flags, -1, 0);
            assert_eq!(libc::mprotect(start, usable, libc::PROT_READ | libc::PROT_WRITE), 0);
            start as usize
        };
        let address = (start + usable - bytes.next_multiple_of(16)) as Address;
        self.mappings.lock().insert(address, (start, usable + GUARD));
        Ok(address)
    }

    unsafe fn free(&self, address: Address) {
        let (start, length) = self.mappings.lock().remove(&address).expect("it was allocated");
        // SAFETY: The caller has promised it.
        unsafe { libc::munmap(start as *mut _, length) };
    }

    unsafe fn upload(&self, to: Address, bytes: &[u8]) -> Result<(), DeviceError> {
        // SAFETY: The caller has promised it.
        unsafe { ptr::copy(bytes.as_ptr(), to as *mut u8, bytes.len()) };
        Ok(())
    }

    unsafe fn download(&self, from: Address, bytes: &mut [u8]) -> Result<(), DeviceError> {
        // SAFETY: The caller has promised it.
        unsafe { ptr::copy(from as *const u8, bytes.as_mut_ptr(), bytes.len()) };
        Ok(())
    }

    unsafe fn launch(&self, launch: Launch<'_>, arguments: &[u8]) -> Result<(), DeviceError> {
        let (library, blocks) =
            (self.kernels.library.lock(), launch.blocks.map(|count| count as u32));
        self.kernels.launched.lock().insert(launch.kernel.into());
        // SAFETY: Every kernel has this type, and the caller has promised the rest.
        unsafe {
            let kernel = library.get::<Kernel>(launch.kernel).unwrap();
            kernel(blocks.as_ptr(), launch.threads as u32, arguments.as_ptr(), arguments.len());
        }
        Ok(())
    }
}
