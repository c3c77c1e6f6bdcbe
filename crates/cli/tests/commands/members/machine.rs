//! A library to preload, which gives an exchange node a machine of its own. The tests beside it compile it.
//!
//! Its connections come from the address `MACHINE_ADDRESS`. In the folder `MACHINE_FAULTS`, a file `slow-disk` makes
//! each sync take 700 ms, one called `starved-feed` stops the thread that sends to relays, and the file that
//! `unreadable` is a hard link to cannot be read. The lookup of a name under `.invalid` never ends.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, mem, thread};

const RTLD_NEXT: *mut c_void = -1_isize as _;
const AF_INET: u16 = 2;
const EIO: c_int = 5;

/// A `sockaddr_in`.
#[repr(C)]
struct Address {
    family: u16,
    port: u16,
    host: [u8; 4],
    zeros: [u8; 8],
}

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    safe fn bind(socket: c_int, address: &Address, length: u32) -> c_int;
    safe fn __errno_location() -> &'static mut c_int;
}

fn fault(name: &str) -> PathBuf {
    Path::new(&env::var_os("MACHINE_FAULTS").unwrap()).join(name)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn connect(socket: c_int, to: *const u16, length: u32) -> c_int {
    // SAFETY: every kind of address starts with its family.
    if unsafe { *to } == AF_INET {
        let host = env::var("MACHINE_ADDRESS").unwrap().parse::<Ipv4Addr>().unwrap().octets();
        bind(socket, &Address { family: AF_INET, port: 0, host, zeros: [0; 8] }, size_of::<Address>() as u32);
    }
    // SAFETY: here and below, the next function of the name is the C library's, which has this signature.
    let real: extern "C" fn(c_int, *const u16, u32) -> c_int =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"connect".as_ptr())) };
    real(socket, to, length)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(name: *const c_char, port: *const c_char, hints: usize, found: usize) -> c_int {
    // SAFETY: Rust's library always passes a name.
    while unsafe { CStr::from_ptr(name) }.to_bytes().ends_with(b".invalid") {
        thread::park();
    }
    let real: extern "C" fn(*const c_char, *const c_char, usize, usize) -> c_int =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"getaddrinfo".as_ptr())) };
    real(name, port, hints, found)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fdatasync(file: c_int) -> c_int {
    if fault("slow-disk").exists() {
        thread::sleep(Duration::from_millis(700));
    }
    let real: extern "C" fn(c_int) -> c_int = unsafe { mem::transmute(dlsym(RTLD_NEXT, c"fdatasync".as_ptr())) };
    real(file)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(set: c_int, events: *mut c_void, most: c_int, limit_ms: c_int) -> c_int {
    let is_feed = || fs::read("/proc/thread-self/comm").is_ok_and(|name| name == b"feed\n");
    while fault("starved-feed").exists() && is_feed() {
        thread::sleep(Duration::from_millis(10));
    }
    let real: extern "C" fn(c_int, *mut c_void, c_int, c_int) -> c_int =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"epoll_wait".as_ptr())) };
    real(set, events, most, limit_ms)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(file: c_int, buffer: *mut c_void, length: usize) -> isize {
    let identity = |path: PathBuf| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    if identity(fault("unreadable")).is_some_and(|it| Some(it) == identity(format!("/proc/self/fd/{file}").into())) {
        *__errno_location() = EIO;
        return -1;
    }
    let real: extern "C" fn(c_int, *mut c_void, usize) -> isize =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"read".as_ptr())) };
    real(file, buffer, length)
}
