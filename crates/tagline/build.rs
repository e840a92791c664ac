//! Records the commit of a release build, for `tagline --version`.

use std::process::Command;

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn commit() -> Option<String> {
    // The reflog changes whenever HEAD moves, whichever branch it is on.
    println!("cargo::rerun-if-changed={}", git(&["rev-parse", "--git-path", "logs/HEAD"])?);
    // A source archive may have been unpacked inside another project's checkout.
    git(&["ls-files", "--error-unmatch", "build.rs"])?;
    git(&["rev-parse", "--short=10", "HEAD"])
}

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    // A debug build leaves it out, or each commit would have every test of this crate built again.
    let build = match std::env::var("PROFILE").as_deref() {
        Ok("release") => format!("commit {}", commit().as_deref().unwrap_or("unknown")),
        _ => "debug build".into(),
    };
    println!("cargo::rustc-env=TAGLINE_BUILD={build}");
}
