# Sourced by `check` and `attach`. Sets `here`, and `python` to one that has the libraries.
here=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
export PYTHONDONTWRITEBYTECODE=1 GRPC_VERBOSITY=NONE GRPC_ENABLE_FORK_SUPPORT=0
venv=${PROMISES_VENV:-${XDG_CACHE_HOME:-$HOME/.cache}/harbourline-promises}
# A distribution's own protobuf can be too old.
has_libraries() {
    "$python" -c 'import grpc_tools, cryptography, google.protobuf as p; assert int(p.__version__.split(".")[0]) >= 7' 2>/dev/null
}

python=python3
has_libraries || python=$venv/bin/python
if ! has_libraries; then
    echo "Installing the check's Python libraries in $venv." >&2
    python3 -m venv "$venv" &&
        "$python" -m pip install --quiet --disable-pip-version-check --requirement "$here/requirements.txt" || exit 2
fi
