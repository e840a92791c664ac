//! A folder that loses what was not synced when its power is cut, for a real process.
//!
//! The process is started with `volatile_disk.c` preloaded, so the product needs no hook for this.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Compiles a C file of this folder into `into`, and returns what that made.
fn compile(name: &str, options: &[&str], into: &Path) -> PathBuf {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/durability").join(name);
    let output = into.join(name).with_extension("out");
    let status = Command::new("cc").args(options).arg("-o").arg(&output).arg(source).status();
    assert!(status.expect("a C compiler is needed").success());
    output
}

pub struct VolatileDisk {
    folder: PathBuf,
    /// Where the library keeps what is durable.
    copy: PathBuf,
    library: PathBuf,
}

impl VolatileDisk {
    /// Its own files go beside `folder`.
    pub fn new(folder: &Path) -> Self {
        let folder = folder.canonicalize().unwrap();
        let home = folder.with_extension("volatile");
        fs::create_dir_all(home.join("copy")).unwrap();
        let library = compile("volatile_disk.c", &["-shared", "-fPIC", "-O1", "-pthread"], &home);
        Self { folder, copy: home.join("copy"), library }
    }

    /// A command line that runs `command` on this disk. All that the folder then holds is durable.
    pub fn wrap(&self, command: &[String]) -> Vec<String> {
        let variables = [
            ("LD_PRELOAD", &self.library),
            ("VOLATILE_FOLDER", &self.folder),
            ("VOLATILE_COPY", &self.copy),
        ];
        let variables = variables.map(|(name, path)| format!("{name}={}", path.display()));
        [&["env".into()], &variables[..], command].concat()
    }

    /// Until the next power cut, syncs succeed and make nothing durable.
    pub fn ignore_syncs(&self) {
        fs::write(self.copy.join("ignore-syncs"), "").unwrap();
    }

    /// Whether the process was granted an io_uring, on a file system that it writes directly.
    pub fn could_use_ring(&self) -> bool {
        let kind = rustix::fs::statfs(&self.folder).unwrap().f_type as u32;
        self.copy.join("has-ring").exists() && [0xEF53, 0x5846_5342].contains(&kind)
    }

    /// Whether the process has written through io_uring since the last power cut.
    pub fn has_used_ring(&self) -> bool {
        self.copy.join("used-ring").exists()
    }

    /// Whether a segment has one of the numbers that are kept for value logs.
    pub fn has_value_log(&self) -> bool {
        let number =
            |file: fs::DirEntry| file.file_name().to_str()?.strip_suffix(".segment")?.parse().ok();
        fs::read_dir(&self.folder)
            .unwrap()
            .flatten()
            .filter_map(number)
            .any(|number: u32| number > 1 << 29)
    }

    /// Leaves in the folder only what was durable. The process must have ended.
    pub fn cut_power(&self) {
        let names = fs::read_to_string(self.copy.join("names")).expect("the library was loaded");
        fs::remove_dir_all(&self.folder).unwrap();
        fs::create_dir(&self.folder).unwrap();
        for (inode, name) in names.lines().map(|line| line.split_once(' ').unwrap()) {
            let (data, file) = (self.copy.join(format!("{inode}.data")), self.folder.join(name));
            if data.exists() { fs::rename(data, file) } else { fs::write(file, "") }.unwrap();
        }
        fs::remove_dir_all(&self.copy).unwrap();
        fs::create_dir(&self.copy).unwrap();
    }
}

#[test]
fn a_power_cut_keeps_exactly_what_was_synced_however_it_was_written() {
    let home = tempfile::tempdir().unwrap();
    let folder = home.path().join("folder");
    fs::create_dir(&folder).unwrap();
    let disk = VolatileDisk::new(&folder);
    let command = disk.wrap(&[compile("calls.c", &["-w"], home.path()).display().to_string()]);
    let status = Command::new(&command[0]).args(&command[1..]).current_dir(&folder).status();
    assert!(status.unwrap().success());

    disk.cut_power();
    let describe = |file: fs::DirEntry| {
        format!("{}: {}", file.file_name().display(), fs::read_to_string(file.path()).unwrap())
    };
    let mut files = Vec::from_iter(fs::read_dir(&folder).unwrap().flatten().map(describe));
    files.sort();
    let kept =
        ["opened-dsync: A", "synced: ABCDCD", "truncated: A\0B", "unsynced: ", "written-dsync: CD"];
    assert_eq!(files, kept);
}
