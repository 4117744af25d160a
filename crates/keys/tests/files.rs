//! Key files on a real disk.

#![allow(clippy::disallowed_methods, reason = "tests may touch the disk")]

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::PathBuf;

use keys::{CustodianKey, KeyFile, Passphrase, Problem, SignerKeys, WorkFactor, change_passphrase};
use tempfile::TempDir;

fn right() -> Passphrase {
    Passphrase::new("right")
}

fn signer_file() -> (TempDir, PathBuf, SignerKeys) {
    let folder = tempfile::tempdir().expect("a scratch folder");
    let (path, keys) = (folder.path().join("signer.key"), SignerKeys::generate());
    keys.create(&path, &right(), WorkFactor::DEVNET).expect("a new file");
    (folder, path, keys)
}

#[test]
fn a_file_is_private_shows_no_secret_and_is_never_overwritten() {
    let (folder, path, keys) = signer_file();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    let on_disk = String::from_utf8_lossy(&fs::read(&path).unwrap()).into_owned();
    assert!(!on_disk.contains(&hex::encode(*keys.identity.to_bytes())));

    let second = SignerKeys::generate().create(&path, &right(), WorkFactor::DEVNET);
    assert!(matches!(second.unwrap_err().problem, Problem::Exists));
    assert_eq!(SignerKeys::open(&path, &right()).unwrap().to_secrets(), keys.to_secrets());
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1, "a draft was left behind");
}

#[test]
fn each_mistake_has_its_own_message() {
    let (_folder, path, _) = signer_file();
    let problem = |passphrase| SignerKeys::open(&path, &passphrase).unwrap_err().problem;
    assert!(matches!(problem(Passphrase::new("wrong")), Problem::WrongPassphrase));
    assert!(matches!(CustodianKey::open(&path, &right()).unwrap_err().problem, Problem::WrongKind { .. }));

    let whole = fs::read(&path).unwrap();
    for length in [0, 30, whole.len() - 1] {
        fs::write(&path, &whole[..length]).unwrap();
        assert!(matches!(problem(right()), Problem::Damaged), "cut to {length} bytes");
    }
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(problem(right()), Problem::Exposed(0o640)));
}

#[test]
fn encryption_keys_only_grow_even_when_added_at_once() {
    let (_folder, path, keys) = signer_file();
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| SignerKeys::add_encryption_key(&path, &right()).unwrap());
        }
    });
    let grown = SignerKeys::open(&path, &right()).unwrap();
    assert_eq!(grown.encryption.len(), 5);
    assert!(grown.to_secrets().starts_with(&keys.to_secrets()));
}

#[test]
fn a_passphrase_file_may_end_in_a_newline() {
    let (folder, path, _) = signer_file();
    let file = folder.path().join("passphrase");
    Passphrase::new("right\n").save(&file).unwrap();
    SignerKeys::unlock(&path, Some(&file)).unwrap();
}

#[test]
fn a_changed_passphrase_opens_the_same_keys_and_the_old_one_does_not() {
    let ((folder, path, keys), next) = (signer_file(), Passphrase::new("next"));
    let before = fs::read(&path).unwrap();
    assert!(matches!(change_passphrase(&path, &next, &next).unwrap_err().problem, Problem::WrongPassphrase));
    assert_eq!(fs::read(&path).unwrap(), before);

    change_passphrase(&path, &right(), &next).unwrap();
    assert_eq!(SignerKeys::open(&path, &next).unwrap().to_secrets(), keys.to_secrets());
    assert!(matches!(SignerKeys::open(&path, &right()).unwrap_err().problem, Problem::WrongPassphrase));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1, "a copy was left behind");
}

#[test]
fn every_rewrite_keeps_the_owner_and_the_mode() {
    let (_folder, path, _) = signer_file();
    // Only root can give a file away. For anyone else this tests the mode alone.
    let _ = chown(&path, Some(65_534), Some(65_534));
    fs::set_permissions(&path, Permissions::from_mode(0o400)).unwrap();
    let access = || fs::metadata(&path).map(|file| (file.uid(), file.gid(), file.mode())).unwrap();
    let before = access();
    change_passphrase(&path, &right(), &right()).unwrap();
    assert_eq!(access(), before);
    SignerKeys::add_encryption_key(&path, &right()).unwrap();
    assert_eq!(access(), before);
}
