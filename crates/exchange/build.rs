//! Sets how many tests `cargo test` runs at once, unless `--test-threads` does. They spend most of their time
//! waiting for timeouts and epochs, so one for each core would take minutes on a small machine and leave it idle.

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-env=RUST_TEST_THREADS=6");
}
