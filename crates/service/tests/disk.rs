//! `service::disk`, in a process of its own, since threads share their umask.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use rustix::{fs::Mode, process::umask};
use service::disk;

#[test]
fn public_files_and_folders_can_be_read_whatever_the_umask() {
    umask(Mode::from_raw_mode(0o077));
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    let scratch = tempfile::tempdir().unwrap();
    let (folder, before) = (scratch.path().join("a/b"), mode(scratch.path()));
    disk::create_public_folder(&folder).unwrap();
    disk::write_public(folder.join("written"), "x").unwrap();
    disk::create_draft(folder.join("draft")).unwrap();
    disk::publish(folder.join("draft"), folder.join("published")).unwrap();
    disk::write_atomically(folder.join("own"), "x").unwrap();
    let modes = ["../..", "..", ".", "written", "published", "own"].map(|name| mode(&folder.join(name)));
    assert_eq!(modes, [before, 0o755, 0o755, 0o644, 0o644, 0o600]);
}

#[test]
fn what_is_set_aside_is_kept_and_a_failure_shortens_nothing() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name| scratch.path().join(name);
    disk::write_atomically(path("file"), "headtail").unwrap();
    let error = disk::set_tail_aside(path("file"), 4, path("nowhere/tail")).unwrap_err();
    assert!(error.to_string().contains("nowhere/tail"), "{error}");
    disk::set_tail_aside(path("file"), 4, path("tail")).unwrap();
    let aside = disk::set_aside(path("file")).unwrap();
    assert_eq!([aside, path("tail")].map(|it| fs::read_to_string(it).unwrap()), ["head", "tail"]);
    assert!(!path("file").exists());
}

#[test]
fn removing_follows_no_link_and_can_be_repeated() {
    let scratch = tempfile::tempdir().unwrap();
    let path = |name| scratch.path().join(name);
    disk::create_folder(path("folder/inner")).unwrap();
    std::os::unix::fs::symlink(path("folder"), path("link")).unwrap();
    disk::remove(path("link")).unwrap();
    assert!(path("folder/inner").exists());
    for name in ["folder", "folder", "folder/inner"] {
        disk::remove(path(name)).unwrap();
    }
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
}
