//! Atomic, durable file writes with explicit modes and owners, and TOML encoding.
//!
//! A public file is written through a symbolic link, a pipe or a device. A secret never is.
//! A command replaces only a file of the expected kind, which it has read under [`lock_files`].
//!
//! A file that root writes gets the owner of its predecessor or its directory. A secret that all users can access is refused.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, PersistError};
use zeroize::Zeroizing;

use crate::SecretBytes;
use crate::error::{FileContext, Result, ensure, invalid};

const PRIVATE_FILE_MODE: u32 = 0o600;
const PUBLIC_FILE_MODE: u32 = 0o644;
/// Linux follows this many links in a path.
const MAX_LINK_COUNT: usize = 40;
/// The kind of an existing output is decided by this many of its bytes.
const MAX_HEADER_BYTES: u64 = 1 << 20;

pub(crate) const BYTE_ORDER_MARK: char = '\u{feff}';

/// Reads a UTF-8 file, without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let mut text = fs::read_to_string(path).in_file(path)?;
    if text.starts_with(BYTE_ORDER_MARK) {
        text.remove(0);
    }
    Ok(text)
}

/// Like [`read_text`], but replaces each invalid byte sequence.
pub(crate) fn read_lossy_text(path: &Path) -> Result<String> {
    let bytes = fs::read(path).in_file(path)?;
    Ok(String::from_utf8_lossy(&bytes).trim_start_matches(BYTE_ORDER_MARK).into())
}

/// Reads a UTF-8 file that holds a secret, and refuses one that every user can access.
pub fn read_secret_text(path: &Path) -> Result<Zeroizing<String>> {
    check_secret_mode(path)?;
    read_text(path).map(Zeroizing::new)
}

/// Fails if every user can access the file at `path`.
///
/// Group access is accepted because systemd grants credentials through an ACL, which shows in the
/// group bits.
pub fn check_secret_mode(path: &Path) -> Result<()> {
    let mode = fs::metadata(path).in_file(path)?.permissions().mode() & 0o777;
    if mode & 0o007 != 0 {
        return Err(format!("secret is accessible to all users: expected mode 600, got {mode:o}"))
            .in_file(path);
    }
    Ok(())
}

/// Reads a private file that holds a 32-byte key in hex.
pub fn read_hex_secret(path: &Path) -> Result<SecretBytes> {
    let mut key = SecretBytes::default();
    hex::decode_to_slice(read_secret_text(path)?.trim(), &mut key[..])
        .map_err(|_| "expected 32 bytes in hex")
        .in_file(path)?;
    Ok(key)
}

/// Reads and parses a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml(&read_text(path)?).in_file(path)
}

/// A syntax error does not quote its line, because a mistyped path or a glob can name a secret key.
pub(crate) fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    let document = toml::Deserializer::parse(text).map_err(|error| {
        let prefix = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let line = prefix.split('\n').count();
        let column = 1 + prefix.chars().rev().take_while(|character| *character != '\n').count();
        invalid!("invalid TOML at line {line}, column {column}: {}", error.message())
    })?;
    T::deserialize(document).map_err(|error| invalid!("{error}"))
}

/// Encodes `value` as a TOML document.
pub fn encode_toml(value: &impl Serialize) -> Result<String> {
    toml::to_string(value).map_err(|error| invalid!("cannot encode TOML: {error}"))
}

/// Creates a directory and its missing ancestors with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).in_file(path)
}

/// Creates a file with mode 0600. Fails if `path` exists, so that no key is ever overwritten.
pub fn create_secret_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    write_atomically(path, contents.as_ref(), PRIVATE_FILE_MODE, false).in_file(path)
}

/// Replaces the regular file that `path` leads to, and keeps its mode and owner. `contents` must include
/// each secret that is still needed. It deletes the temporary copies that killed commands have left.
pub fn replace_secret_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let file = resolve_file(path)?;
    remove_temporary_files(&file).in_file(path)?;
    write_atomically(&file, contents.as_ref(), PRIVATE_FILE_MODE, true).in_file(path)
}

/// Creates a file with mode 0644. Fails if `path` exists.
pub fn create_public_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    write_public_file(path, contents.as_ref(), false).in_file(path)
}

/// Like [`create_public_file`], but also succeeds if `path` already has these contents.
pub fn ensure_public_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    if has_contents(path, contents.as_ref()) {
        return Ok(());
    }
    create_public_file(path, contents)
}

/// Creates a file with mode 0644, or replaces it and keeps its mode. A reader sees the old or the
/// new contents in full.
pub fn replace_public_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    if has_contents(path, contents.as_ref()) {
        return Ok(());
    }
    write_public_file(path, contents.as_ref(), true).in_file(path)
}

/// Like [`replace_public_file`] for several regular files, none of which changes unless there is
/// space for all.
pub fn replace_public_files(outputs: &[(PathBuf, String)]) -> Result<()> {
    stage_public_files(outputs)?.commit_files()
}

/// New contents under temporary names, which are deleted when this is dropped.
#[must_use]
pub struct StagedFiles(Vec<(NamedTempFile, PathBuf)>);

impl StagedFiles {
    /// Renames each file into place.
    pub fn commit_files(self) -> Result<()> {
        self.0
            .into_iter()
            .try_for_each(|(file, path)| commit_file(file, &path, true).in_file(&path))
    }
}

/// Performs the part of [`replace_public_files`] that changes no file.
pub fn stage_public_files(outputs: &[(PathBuf, String)]) -> Result<StagedFiles> {
    let mut staged_files = Vec::new();
    for (path, contents) in outputs {
        if !has_contents(path, contents.as_bytes()) {
            let path = resolve_file(path)?;
            let file = stage_file(&path, contents.as_bytes(), PUBLIC_FILE_MODE, true);
            staged_files.push((file.in_file(&path)?, path));
        }
    }
    Ok(StagedFiles(staged_files))
}

/// Excludes other commands from the same files until it is dropped.
#[must_use]
pub struct FileLock {
    _directories: Vec<File>,
}

/// Locks the directories that contain `paths`, or their links' targets, since a replaced file does
/// not keep its own lock. A process must hold only one [`FileLock`] at a time.
pub fn lock_files(paths: impl IntoIterator<Item = impl AsRef<Path>>) -> Result<FileLock> {
    // One order for all processes prevents a deadlock.
    let mut directories = BTreeMap::new();
    for path in paths {
        if let Some(file) = follow_links(path.as_ref()).in_file(path.as_ref())? {
            let directory = get_parent_directory(&file);
            let handle = File::open(directory).in_file(directory)?;
            let metadata = handle.metadata().in_file(directory)?;
            directories.insert((metadata.dev(), metadata.ino()), (handle, directory.to_owned()));
        }
    }
    let handles = (directories.into_values())
        .map(|(handle, directory)| handle.lock().in_file(&directory).map(|()| handle));
    Ok(FileLock { _directories: handles.collect::<Result<_>>()? })
}

/// Fails if `path` is a regular file that is neither empty nor of `kind`, as `has_kind` decides from
/// its first bytes. A mistyped output path could otherwise destroy a key.
pub fn check_output(path: &Path, kind: &str, has_kind: impl FnOnce(&[u8]) -> bool) -> Result<()> {
    let mut header = Vec::new();
    if let Some(file) = follow_links(path).in_file(path)?.filter(|file| file.exists()) {
        let file = File::open(file).in_file(path)?;
        file.take(MAX_HEADER_BYTES).read_to_end(&mut header).in_file(path)?;
    }
    if header.is_empty() || has_kind(&header) {
        return Ok(());
    }
    Err(format!("expected a new file or {kind}, got a file of another kind")).in_file(path)
}

/// Deletes a file durably, if it exists.
pub fn remove_file(path: &Path) -> Result<()> {
    if fs::symlink_metadata(path).is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
        return Ok(());
    }
    let sync_directory = |()| File::open(get_parent_directory(path))?.sync_all();
    fs::remove_file(path).and_then(sync_directory).in_file(path)
}

/// Returns the directory that contains `path`, which is `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Gives `file` the mode of `source` and, if root created it, the owner.
pub fn copy_owner_and_mode(source: &Path, file: &File) -> io::Result<()> {
    copy_owner(source, file)?;
    file.set_permissions(fs::metadata(source)?.permissions())
}

/// Gives a `file` that root created the owner of `source`, so that the node's user can read it.
pub fn copy_owner(source: &Path, file: &File) -> io::Result<()> {
    let (source, created) = (fs::metadata(source)?, file.metadata()?);
    if created.uid() != 0 || (source.uid(), source.gid()) == (0, created.gid()) {
        return Ok(());
    }
    fchown(file, Some(source.uid()), Some(source.gid()))
}

fn has_contents(path: &Path, contents: &[u8]) -> bool {
    resolve_file(path).is_ok_and(|file| fs::read(file).is_ok_and(|existing| existing == contents))
}

/// Follows the links at `path` to a regular file, which need not exist yet.
pub fn resolve_file(path: &Path) -> Result<PathBuf> {
    let file = follow_links(path).in_file(path)?;
    file.ok_or("expected a regular file or a link to one, got a stream or a directory")
        .in_file(path)
}

/// Fails unless `path` leads to a regular file, or to a new name in an existing directory.
pub fn check_file_path(path: &Path) -> Result<()> {
    let file = resolve_file(path)?;
    let directory = get_parent_directory(&file);
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    Ok(())
}

/// Returns `None` if `path` leads to a descriptor, as `/dev/stdout` does, or to no regular file.
fn follow_links(path: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINK_COUNT {
        let Ok(target) = fs::read_link(&path) else {
            return Ok((path.is_file() || !path.exists()).then_some(path));
        };
        let directory = fs::canonicalize(get_parent_directory(&path))?;
        if directory.starts_with("/proc") {
            return Ok(None);
        }
        path = directory.join(target);
    }
    Err(io::Error::other(format!("expected at most {MAX_LINK_COUNT} symbolic links")))
}

fn write_public_file(path: &Path, contents: &[u8], overwrite: bool) -> io::Result<()> {
    match follow_links(path)? {
        Some(file) => write_atomically(&file, contents, PUBLIC_FILE_MODE, overwrite),
        None => File::options().append(true).open(path)?.write_all(contents),
    }
}

fn write_atomically(path: &Path, contents: &[u8], mode: u32, overwrite: bool) -> io::Result<()> {
    commit_file(stage_file(path, contents, mode, overwrite)?, path, overwrite)
}

fn stage_file(
    path: &Path,
    contents: &[u8],
    mode: u32,
    overwrite: bool,
) -> io::Result<NamedTempFile> {
    let directory = get_parent_directory(path);
    let mut file = tempfile::Builder::new()
        .prefix(&get_temporary_prefix(path))
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    if overwrite && path.exists() {
        copy_owner_and_mode(path, file.as_file())?;
    } else {
        copy_owner(directory, file.as_file())?;
    }
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Returns how the temporary names for `path` start. They must not exceed the limit of a file name.
fn get_temporary_prefix(path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    format!(".tmp-{}~", &name[..name.floor_char_boundary(200)])
}

fn remove_temporary_files(path: &Path) -> io::Result<()> {
    let prefix = get_temporary_prefix(path);
    for entry in fs::read_dir(get_parent_directory(path))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&prefix) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn commit_file(file: NamedTempFile, path: &Path, overwrite: bool) -> io::Result<()> {
    if overwrite {
        file.persist(path)?;
    } else {
        persist_new_file(file, path)?;
    }
    File::open(get_parent_directory(path))?.sync_all()
}

/// Renames `file` to `path`, which must not exist.
///
/// Network and FUSE file systems may have neither `RENAME_NOREPLACE` nor hard links. There an empty file
/// reserves `path` first, which a crash can leave behind.
pub fn persist_new_file(file: NamedTempFile, path: &Path) -> io::Result<()> {
    let Err(PersistError { file, .. }) = file.persist_noclobber(path) else { return Ok(()) };
    File::create_new(path)?;
    file.persist(path).map(drop).map_err(|error| {
        let _ = fs::remove_file(path);
        error.into()
    })
}
