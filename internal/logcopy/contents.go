package logcopy

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/blob"
)

const maxManifestBytes = 1 << 20

// The contents of a backup are what one listing of its store has shown.
type contents struct {
	// manifest has been widened to every mark and part, and outdated is set if the stored one says less.
	manifest manifest
	outdated bool
	// These are the names of objects.
	marks   []string
	idNames []string
	// parts reach from the manifest's start to end, without a hole. If a part that has been cut short comes next, that is cut.
	parts []part
	end   Place
	cut   *part
	// joints are the ends of those parts that may be of another history than the part after them, and the end of the last.
	joints []Place
}

// lastObject names the last part, or the manifest if there is none.
func (c *contents) lastObject() string {
	if len(c.parts) == 0 {
		return c.manifest.folder() + manifestName
	}
	return c.manifest.folder() + c.parts[len(c.parts)-1].name()
}

// list returns what the store holds now, or nil if a backup has yet to be made there. It fails if the store has anything else.
func (b *Backup) list(ctx context.Context) (*contents, error) {
	objects, err := b.Store.List(ctx, "")
	if err != nil {
		return nil, err
	}
	var manifests []string
	for _, o := range objects {
		if is, _ := path.Match("*/"+manifestName, o.Name); is {
			manifests = append(manifests, o.Name)
		}
	}
	if len(manifests) == 0 {
		for _, o := range objects {
			if is, _ := path.Match("*/"+idsFolder+"*", o.Name); !is { // A copier may have got no further than the ID.
				return nil, refusal("%s holds %s, but no folder there has a %s: it is no backup, or an incomplete one", b.URL, o.Name, manifestName)
			}
		}
		return nil, nil
	} else if len(manifests) > 1 {
		return nil, refusal("%s holds several backups, in %s and %s: move each folder under a URL of its own", b.URL, path.Dir(manifests[0]), path.Dir(manifests[1]))
	}
	m, err := b.readManifest(ctx, manifests[0])
	if err != nil {
		return nil, err
	}
	for {
		now := contentsOf(m, objects, b.intact)
		if now.cut == nil || now.cut.size == 0 {
			return now, nil
		}
		// A copier of version 0.2.0 records no size, and may have stored a part in fewer bytes than another copier did.
		reader := Backup{Store: b.Store, Identities: b.Identities, contents: *now}
		if len(m.Recipients) > 0 && len(b.Identities) == 0 {
			if unsized, err := reader.unsized(ctx, *now.cut, objects); err != nil {
				return nil, err
			} else if !unsized {
				return now, nil
			}
		} else if pieces, _ := reader.fetch(ctx, *now.cut); pieces == nil {
			return now, nil
		}
		b.intact = append(b.intact, *now.cut)
	}
}

// unsized reports whether an encrypted part has a sound header that is in none of the records of its size. Another copier has then stored it.
func (b *Backup) unsized(ctx context.Context, p part, objects []blob.Object) (bool, error) {
	folder := b.manifest.folder()
	object, err := b.Store.GetRange(ctx, folder+p.name(), 0, min(p.size, maxPartBytes))
	if err != nil {
		return false, err
	}
	tag, damaged := headerTag(object)
	return damaged == nil && !slices.ContainsFunc(objects, func(o blob.Object) bool { return strings.HasSuffix(o.Name, tag) }), nil
}

// contentsOf makes sense of a listing. A slow copier may have replaced the manifest with one that begins
// later or ends sooner than the backup does, so the manifest only adds to what the other objects say. The intact parts count whatever their sizes.
func contentsOf(stored manifest, objects []blob.Object, intact []part) *contents {
	c, folder := &contents{manifest: stored}, stored.folder()
	m := &c.manifest
	if m.End == m.Start { // It vouches for no entry.
		m.End = 0
	}
	var parts []part
	least := map[string]int64{} // Two copiers may have stored one part with different sizes.
	for _, o := range objects {
		name, inside := strings.CutPrefix(o.Name, folder)
		if !inside {
			continue
		} else if p, ok := parsePart(name); ok {
			p.size = o.Size
			parts, m.Start = append(parts, p), min(m.Start, p.from)
		} else if p, ok := parseSize(name); ok {
			least[p.name()] = min(cmp.Or(least[p.name()], p.size), p.size)
		} else if mark, ok := parseMark(name); ok {
			c.marks = append(c.marks, o.Name)
			m.Start, m.End = min(m.Start, mark.Start), max(m.End, mark.End)
			m.Generation, m.Epoch = max(m.Generation, mark.Generation), max(m.Epoch, mark.Epoch)
		} else if strings.HasPrefix(name, idsFolder) {
			c.idNames = append(c.idNames, o.Name)
		}
	}
	m.End = max(m.End, m.Start)
	c.outdated, c.end = m.mark() != stored.mark(), Place{Position: m.Start}
	continues := func(p part) bool { return p.from <= c.end.Position && p.to.Position > c.end.Position }
	for _, p := range parts { // They are in order of their first positions. A copier that was killed may have left some beyond a hole.
		overlaps := p.from < c.end.Position // Then its copier did not go on from the part before it.
		if overlaps {
			c.joints = append(c.joints, c.end)
		}
		if continues(p) && (p.size >= max(least[p.name()], 1) || slices.Contains(intact, p)) {
			if c.parts, c.end = append(c.parts, p), p.to; overlaps {
				c.joints = append(c.joints, c.end)
			}
		}
	}
	c.joints = append(c.joints, c.end)
	if i := slices.IndexFunc(parts, continues); i >= 0 {
		c.cut = &parts[i]
	}
	return c
}

func (b *Backup) readManifest(ctx context.Context, name string) (m manifest, _ error) {
	r, err := b.Store.Get(ctx, name)
	if err != nil {
		return m, err
	}
	defer r.Close()
	text, err := io.ReadAll(io.LimitReader(r, maxManifestBytes))
	if err != nil {
		return m, err
	}
	switch err := json.Unmarshal(text, &m); {
	case err == nil && m.Format > taggedFormat:
		return m, refusal("%s has format %d, which needs a later version of this program", b, m.Format)
	case err != nil || m.Checksum != m.sum() || name != m.folder()+manifestName:
		return m, refusal("%s is damaged: %s fails its checksum", b, name)
	}
	return m, nil
}
