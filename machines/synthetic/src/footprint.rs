//! Keeps a guest or a host daemon small, although they share one large program.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

/// Unmaps the code and tables that were needed only to start or to arrive. They stay in the
/// page cache, and whatever is used again comes back by a minor fault. Freed heap goes too.
pub fn drop_startup_pages() {
    // SAFETY: it takes no pointer.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
    // SAFETY: the callback keeps nothing that it is given.
    unsafe { libc::dl_iterate_phdr(Some(drop_read_only_segments), std::ptr::null_mut()) };
}

unsafe extern "C" fn drop_read_only_segments(
    object: *mut libc::dl_phdr_info,
    _: usize,
    _: *mut c_void,
) -> c_int {
    // SAFETY: the loader passes a live object and the count of its program headers.
    let (base, segments) = unsafe {
        let object = &*object;
        (object.dlpi_addr, std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()))
    };
    let page = rustix::param::page_size();
    for segment in segments {
        let start = (base + segment.p_vaddr) as usize;
        let end = (start + segment.p_filesz as usize) / page * page;
        let start = start.next_multiple_of(page);
        if segment.p_type == libc::PT_LOAD && segment.p_flags & libc::PF_W == 0 && start < end {
            // SAFETY: these whole pages were never writable, so they come back from the file as
            // they are now.
            unsafe { libc::madvise(start as *mut c_void, end - start, libc::MADV_DONTNEED) };
        }
    }
    0
}
