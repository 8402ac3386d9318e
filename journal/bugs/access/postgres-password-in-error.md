# An error quoted part of PostgreSQL's password

**Found by** a model tester (reloads).

**Scripts** `postgres_password_in_error`.

**Symptom** After an unescaped `@`, the rest of the password appeared in errors as a host or an option.

**Cause** The URL's credentials end at its first `@`.

**Fix** A further `@` is refused without quoting the URL, except in the value of a known text option: paths of systemd credentials
contain one.

**Cost** A database name in a URL needs `%40`.

**Tests** `url::tests::unescaped_password_is_refused_without_being_quoted` in nestsig-store.
